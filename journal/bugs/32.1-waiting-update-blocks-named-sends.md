# 32.1 A waiting task update blocks a named token's other sends

State: open

## Found by

An independent model that tested the fixes of access lists and named tokens.

## Symptom

A node restarted while its hubs were down. An application with a named token submitted a message, started a task update, and
submitted a message to another recipient. The second message did not reach the outbox. With the default token, or before the latest fix of
[3.6](3.6-restore-revives-access.md), it does.

## Cause

`admit_command` in `crates/node/src/contacts/replication.rs` refuses a whole batch of submissions if one item is a task update. The libraries
keep such a batch at the head of the agent's queue, so each later batch contains the update too. For the default token, `check_confirmable`
refuses only that item, and its stream moves to a queue of its own.

## Fix

None was attempted. Admit the batch, and refuse each update of an unverified token as `check_confirmable` does.

## Tests

In `tests/regressions/test_restart_in_outage.py`, expected to fail with a named token:
`test_waiting_task_update_blocks_no_message_to_another_recipient`.

## Cost

None.

## Remaining

If a node has not reached a majority of its group since its start, one task update of a library with a named token makes that agent handle's later sends wait, and fail as `unavailable` after five minutes.
