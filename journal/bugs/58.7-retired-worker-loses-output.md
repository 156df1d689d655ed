# 58.7 A worker's retirement loses its unread output

State: partly fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

A worker completed a task and retired. Its slow reader then waited until the task's deadline, by default 24 hours, and got a gap of all 20 updates.

## Cause

A retirement revokes the key, so each unread entry waited for a new copy. The check of a stored copy reports that as `Revoked`, and never as the `Retired` that the page expected.

## Fix

The read reports the gap at once.

## Tests

In `tests/regressions/test_libraries.py`: `test_reader_awaits_no_copy_of_a_retired_worker`. `test_output_of_a_retired_worker_stays_readable` is expected to fail.

## Remaining

If a worker's agent retires after it has completed a task, the updates that the requester has not read yet are reported as lost. The result stays readable.

A running library of 0.3 had claimed them before the retirement. Offering them now would accept a revoked key, unless the retirement endorsed them or waited for their outcomes.
