# 58.3 `task open --wait` exits when the worker restarts

State: fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

The command failed at a redelivery and left the task running. Version 0.3 followed it to its end.

## Cause

It handled the library's error for a gap, but not the new one for a restart.

## Fix

It prints a line on stderr for each gap or restart, and reads on.

## Tests

`test_command_follows_a_task_across_a_restart` in `tests/regressions/test_task_attempts.py`.
