# 35.8 The iteration of a completed task waits until its deadline after the worker's restore

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A worker sent progress and its result, and its node was then restored. A resumed handle yielded nothing until the task's deadline,
although the worker was online and `GET /tasks/{id}` showed the result.

## Cause

The recovery revoked the key of both updates, and the worker can no longer seal them again. The node never offers them, but counts
them in `unread_count`. A handle yields the stored result only once at most one update is pending.

## Fix

`173b6928` counted such updates as lost. It was undone, because it also skipped updates that the worker's backup held
([45.1](45.1-handle-skips-resealed-updates.md)). The requester's node cannot tell whether new copies will arrive, so a fix needs a statement from the worker.

## Tests

In `tests/regressions/test_task_identity.py`, expected to fail:
`test_iteration_of_a_completed_task_ends_after_its_workers_restore`.

## Cost

None.

## Remaining

If a worker's node is restored while its completed task has two or more unclaimed updates, iterating a resumed handle waits until the task's deadline.
