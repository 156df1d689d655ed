# 58.2 Two attempts under one consumer name are concatenated

State: fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

An HTTP worker lost its lease, got its request again under the same name, and repeated its output with `attempt` 2. The reader got both outputs as attempt 1, without `is_restart`.

## Cause

The node took each repeated offer to one consumer as a continued run, which holds only for the libraries. It used the reported attempt only to refuse earlier ones.

## Fix

An update or a read with a later attempt starts a new run. That marks the restart, and selects the input again. It does not raise `restart_count`.

## Tests

`test_worker_with_a_fixed_consumer_name_reports_its_attempt` in `tests/regressions/test_task_attempts.py`.

## Cost

One row read for a call whose `attempt` exceeds 1. A worker that omits `attempt` still counts as continuing ([11.8](11.8-stale-attempt-ends-task.md)).
