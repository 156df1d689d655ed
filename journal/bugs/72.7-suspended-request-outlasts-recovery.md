# 72.7 A suspended request stays claimed after its worker's restore

State: fixed

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

The task failed as it must, but its queue counted the request as claimed, and no dead letter showed it.

## Cause

The task ended while its agent was detached. That dropped the scheduled resumption, and an attach schedules only the tasks with held updates.

## Fix

The request returns to its queue whether or not its agent is attached. Its claim then fails it.

## Tests

`test_restore_fails_a_suspended_task_instead_of_repeating_its_step` in `clients/conformance/test_workers.py`.
