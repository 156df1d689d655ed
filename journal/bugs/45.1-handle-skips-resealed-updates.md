# 45.1 A handle skips the updates that a restored worker seals again

State: fixed

## Found by

An independent model that tested the fix of [35.8](35.8-revoked-updates-stall-resumed-task.md).

## Symptom

A worker sent 200 updates and its result, and its node was restored to a backup that held them all. A resumed handle reported updates as expired and
ended without them, while their new copies were arriving. Before the fix of 35.8, it yielded them all.

## Cause

`count_revoked_updates` counted an update as lost as soon as the requester's node knew the worker's fence, which precedes the new copies.

## Fix

The fix of 35.8 was undone.

## Tests

`test_handle_yields_the_updates_that_a_restored_worker_seals_again` in `tests/regressions/test_resealed_task_updates.py`.

## Cost

Bug 35.8 was open again until 0.4.
