# 85.2 An endorsement changes a final outcome

State: fixed

## Found by

The audit, in `check_outcome_finality`.

## Symptom

A message that had failed as `sender_restored` was later reported as `delivered`, or with another reason.

## Cause

A recovery took over 1.5 s, so the node answered before it had adopted its send records.

## Fix

The adopted messages are still endorsed, but keep that outcome. [The journal](../endorsements.md#queries-during-a-recovery) has the options.

## Tests

`outcome_that_precedes_a_slow_recovery_is_final_and_the_mail_is_still_processed`
