# 30.11 A canceled task runs because the owner of an earlier task with its id takes the cancellation

State: fixed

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

An owner takes an update out of its stream only if it belongs to the stored task. The others wait for their turn, which follows
their request.

## Tests

In `tests/regressions/test_reused_task_keys.py`: `test_canceled_task_does_not_start_after_a_late_handler`.

## Cost

One more lookup for each update that an owner takes.
