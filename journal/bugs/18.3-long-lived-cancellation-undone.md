# 18.3 A restore undoes the cancellation of a 7-day message

State: open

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

Not attempted yet. Request a confirmation at the next attach, as `schedule_failure` does for an attached agent.

## Tests

Expected to fail. In `tests/regressions/test_restore_side_effects.py`: `test_cancellation_after_downtime_survives_a_restore`.

## Cost

None so far.

## Remaining

A restore can send a canceled message of about 7 days that was accepted and canceled after downtime, before any hub contact.
