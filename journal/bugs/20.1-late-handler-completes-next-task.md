# 20.1 A late handler completes the next task with the same key

State: partly fixed

## Found by

An independent model that tested the message path.

## Symptom

A handler outlived its task, whose key was used again. The requester got the first task's result for the second.

## Cause

An update named only the task id, which the key determines.

## Fix

An update can name its request by `request_send_id`, which the node compares with the stored one, and shows with each task. All handles of
the libraries pass it: a worker's, a requester's and a resumed one. The MCP server passes that of the request that the model read or
sent, and asks for it if the model has read two. The command line has `--request-send-id`.

A worker that omits it is protected while it holds its request's claim, since the node accepts the next request only after that.

## Tests

In `crates/sim/tests/scripted/messaging/reused_task_ids.rs`: `handler_of_an_earlier_task_cannot_complete_the_next`,
`next_task_waits_while_the_earlier_request_is_claimed`. `handler_that_omits_request_send_id_cannot_complete_the_next_task` is the
expected failure. In `clients/conformance`: `test_resumed_handle_does_not_update_the_next_task_with_its_id`,
`test_late_update_does_not_complete_the_next_task_with_its_id`.

## Cost

One more row for each task.

## Remaining

An update without `request_send_id`, from a worker that has settled its request or lost its lease, applies to the next task with the
same idempotency key. That is the default of `zoweave task update`, and of an MCP server that has restarted since the read. The node gets
the same calls if the first worker has exited and the second sends that update. Refusing both was rejected: after one unfinished task, a
worker of 0.2 could never again complete a task with that key.
