# 30.3 `wait_for_outcome` returns the cached outcome of an earlier message with the same key

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

One process submitted a message under an expired key, and a long-running one awaited its id. The call returned at once as
delivered. The message expired unprocessed. No node was restored, unlike in 26.3.

## Cause

The libraries cache the agent's last 8,192 outcomes by id without an expiry. Only a submission through the same agent handle
clears the entry.

## Fix

None was attempted. Let the public `wait_for_outcome` forget the cached ending first, as `resume_task` does.

## Tests

In `tests/regressions/test_reused_task_keys.py`, expected to fail:
`test_library_awaits_the_message_that_another_process_submitted`.

## Cost

None.

## Remaining

A library's `wait_for_outcome` returns the earlier message's outcome if another process has used the idempotency key again.
