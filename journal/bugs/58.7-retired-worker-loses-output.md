# 58.7 A worker's retirement loses its unread output

State: fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

A worker completed a task and retired. Its slow reader then waited until the task's deadline, by default 24 hours, and got a gap of all 20 updates.

## Cause

A retirement revokes the key, so each unread entry waited for a new copy. The check of a stored copy reports that as `Revoked`, and never as the `Retired` that the page expected.

## Fix

A retirement first waits until the requesters have read the output of the agent's finished tasks. If `wait_ms` ends before that, it is refused and changes nothing.
With `discard_output` it does not wait, and the read reports the gap at once. So it does for a task that finishes while the retirement is being signed.

The retirement could instead vouch for the output. That needs a digest of all unread updates in a key event, and a proof for each, which the agent can no longer send.

## Tests

In `tests/regressions/test_libraries.py`: `test_retirement_waits_until_the_output_is_read`, which replaces a test that read only after the retirement,
`test_retirement_is_refused_while_the_output_stays_unread` and `test_reader_awaits_no_copy_of_a_retired_worker`.
