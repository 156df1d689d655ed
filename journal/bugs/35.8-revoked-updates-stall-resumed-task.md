# 35.8 The iteration of a completed task waits until its deadline after the worker's restore

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A worker sent progress and its result, and its node was then restored. A resumed handle yielded nothing until the task's deadline,
although the worker was online and `GET /tasks/{id}` showed the result.

## Cause

The recovery revoked the key of both updates, and the worker can no longer seal them again. The node never offers them, but counts
them in `unread_count`. A handle yields the stored result only once at most one update is pending.

## Fix

A transcript's reader waits for the new copies until the restored worker has resent nothing for 10 s. The node then keeps each such update as an unverified
dead letter, and the read reports a gap and continues. A copy that arrives even later is readable at its index.

`173b6928` counted such updates as lost at once. It was undone, because it also skipped updates that the worker's backup held
([45.1](45.1-handle-skips-resealed-updates.md)).

## Tests

In `tests/regressions/test_task_identity.py`:
`test_iteration_of_a_completed_task_ends_after_its_workers_restore`.

## Cost

The iteration waits 10 to 12 s.
