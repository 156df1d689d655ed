# 30.11 A canceled task runs because the owner of an earlier task with its id takes the cancellation

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A task was canceled, and its blocking handler kept running. The requester used the key again, and canceled that task too. When the
first handler returned, the second task started and completed.

## Cause

Owners are stored by task id, and an ended task keeps its owner while that holds one of its updates. The second request waits at
its sender behind the claim of the first. Its cancellation arrives, is claimed for the earlier owner, and fails there as
`task_ended`, so the request later finds none.

## Fix

None was attempted. Give an owner only the updates whose `request_send_id` is that of the stored task, and leave the others in
their stream.

## Tests

In `tests/regressions/test_reused_task_keys.py`, expected to fail: `test_canceled_task_does_not_start_after_a_late_handler`.

## Cost

None.

## Remaining

A canceled task starts if a handler of an earlier task with its idempotency key was still running at the cancellation.
