# 30.1 The handle of a failed task returns the next task's result, or cancels that task

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A task failed at its deadline, and the same process used its idempotency key again. `wait_for_result` of the first handle returned
the second task's result, and its `cancel` canceled the second task. These are handles from `open_task`, which the remainder of
20.1 does not cover.

## Cause

The libraries route a message to every route with its task id, and a handle reads its buffer before its error. Only a worker's
handle sends `request_send_id`, since the node never tells a requester that id.

## Fix

A requester's route has its task's deadline. A message or a new route with a later deadline ends it with `task_ended`, after its
buffered messages. So does a query that shows another `request_send_id`. The fix of 20.1 had already stopped the cancellation.

## Tests

In `tests/regressions/test_reused_task_keys.py`: `test_handle_of_a_failed_task_returns_no_result_of_the_next`,
`test_handle_of_a_failed_task_does_not_cancel_the_next`.

## Cost

None. Only the Python library has a test of it.
