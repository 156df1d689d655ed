# 30.2 An update is reported as delivered because an earlier task had the same one

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A worker completed each task with the same key and the text `ok`. For the second task with one id it got status 200 and
`delivered`, although it passed `request_send_id`. Nothing was sent, and the task stayed `submitted`.

## Cause

The request's key is free 10 minutes after its acknowledgement, and the update's key only 10 minutes after its own. The content
digest has the task's id, but not its request, so the call counts as a repetition.

## Fix

An update's content includes the request that its caller means: `request_send_id`, or else the stored task's. The second task's
update gets `idempotency_conflict` while the key is in use, and a repetition that names the first request still gets its outcome.

## Tests

In `tests/regressions/test_reused_task_keys.py`: `test_result_is_no_repetition_of_the_earlier_tasks_result`.

## Cost

A worker needs another key for each task's update.
