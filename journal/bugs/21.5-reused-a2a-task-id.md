# 21.5 A new A2A task with a reused id is reported as failed

State: open

## Found by

An independent model that tested the libraries and gateways.

## Symptom

`SendMessage` and `GetTask` said failed, and the agent had completed the task.

## Cause

The connector's registry and its markers identify a task by its id alone.

## Fix

None was attempted. A message without `taskId` that yields a known id must reset that id's records and its marker.

## Tests

In `tests/regressions/test_gateway_limits.py`, expected to fail: `test_new_task_with_the_id_of_a_failed_one_completes`.

## Cost

None.

## Remaining

If an A2A agent reuses the id of a task that the gateway has failed, which A2A forbids, the new task is reported as failed too.
