# 32.1 A waiting task update blocks a named token's other sends

State: fixed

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

The node admits the batch, and refuses each update of an unverified token as `unavailable`. That blocks only the update's stream.

## Tests

`test_waiting_task_update_blocks_no_message_to_another_recipient` in `tests/regressions/test_restart_in_outage.py`.

## Cost

The refusal names the stream, so an unverified token that knows a task's id learns its peer and queue.
