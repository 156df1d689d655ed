# 30.2 An update is reported as delivered because an earlier task had the same one

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A worker completed each task with the same key and the text `ok`. For the second task with one id it got status 200 and
`delivered`, although it passed `request_send_id`. Nothing was sent, and the task stayed `submitted`.

## Cause

The request's key is free 10 minutes after its acknowledgement, and the update's key only 10 minutes after its own. The content
digest has the task's id, but not its request, so the call counts as a repetition.

## Fix

None was attempted. Compare the record's `send.request_send_id` with the stored task's. If they differ, answer
`idempotency_conflict` or send a new message.

## Tests

In `tests/regressions/test_reused_task_keys.py`, expected to fail: `test_result_is_no_repetition_of_the_earlier_tasks_result`.

## Cost

None.

## Remaining

An update that repeats the key and the content of an earlier task with the same id is reported as `delivered` and is not sent.
