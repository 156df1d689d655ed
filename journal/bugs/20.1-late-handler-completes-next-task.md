# 20.1 A late handler completes the next task with the same key

State: partly fixed

## Found by

An independent model that tested the message path.

## Symptom

A handler outlived its task, whose key was used again. The requester got the first task's result for the second.

## Cause

An update named only the task id, which the key determines.

## Fix

An update can name its request by `request_send_id`, which the node compares with the stored one. The SDKs' handlers pass it.

## Tests

In `crates/sim/tests/scripted/messaging/reused_task_ids.rs`: `handler_of_an_earlier_task_cannot_complete_the_next`.
`handler_that_omits_request_send_id_cannot_complete_the_next_task` is the expected failure.

## Cost

One more row for each task.

## Remaining

A late update without `request_send_id` (HTTP, the CLI, MCP or a resumed handle) applies to the next task that reuses its task's idempotency key.
