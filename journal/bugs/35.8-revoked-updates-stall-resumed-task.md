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

For a task with a stored result, `describe_task` counts the other unclaimed updates from before the worker's fence in `expired_count`,
and not in `unread_count`. A handle reports their loss once, and then yields the result.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_iteration_of_a_completed_task_ends_after_its_workers_restore`.

## Cost

A query of such a task reads the row of each unclaimed update, if its worker has ever recovered. If the worker's backup holds the
updates, they count as lost until their new copies arrive, and a handle that queries then reports them as lost.
