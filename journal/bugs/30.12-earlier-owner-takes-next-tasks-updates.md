# 30.12 The process that resumed an earlier task takes the updates of the next task with its id

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A process resumed a task and did not read its result. Another requester used the key again. The worker's question went to the
first process, and the new requester's polls returned nothing.

## Cause

An ended task keeps its owner while that holds one of its updates, and opening a task does not remove the owner of its id.

## Fix

The node releases the ownership of an id when a task with it opens: at the requester in the step of the call, and at the worker at
the request's first claim.

## Tests

In `tests/regressions/test_reused_task_keys.py`:
`test_owner_of_the_earlier_task_does_not_get_the_next_tasks_question`.

## Cost

None. Only the requester's side has a test.
