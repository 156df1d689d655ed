# 18.3 A restore undoes the cancellation of a 7-day message

State: fixed

## Found by

An independent model that tested the later fixes.

## Symptom

After 30 minutes of downtime and before any hub contact, a node accepted a message with a lifetime of 7 days, and canceled it
after a backup. The agent then attached. After `node restore`, the message was processed and `canceled` became `delivered`.
With 6 days it stayed canceled.

## Cause

A gap in the fix of 14.5. `log_failure` (`outbox/logged_facts.rs`) skips a message with `is_expiry_unverified`, because a
recovery fails it anyway. But a detached agent's cancellation then advances no state version, so the restore causes no
recovery.

## Fix

Such a failure is stored as an unconfirmed fact without a marker. It advances the state version after each attach until a hub
confirms that. A restore then causes a recovery, which fails the message with the reason `restored`.

## Tests

In `tests/regressions/test_restore_side_effects.py`: `test_cancellation_after_downtime_survives_a_restore`.

## Cost

One row and one confirmation for each such failure.
