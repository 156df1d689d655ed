# 30.14 A restore makes a dead letter of a message that failed as damaged and unprocessed

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A message failed as `payload_damaged` without `may_have_been_processed`. Its recipient was restored to a backup with the intact
payload, and listed it as a dead letter. A retry gave it to a consumer.

## Cause

The fix of 20.6 added a reason for which the inbox fails an unseen message, but `UNPROCESSED_REASONS` lacks it. The restored node
therefore does not find the logged failure.

## Fix

`UNPROCESSED_REASONS` has `PayloadDamaged`.

## Tests

In `tests/regressions/test_unprocessed_outcomes.py`:
`test_restore_makes_no_dead_letter_of_an_unprocessed_message`.

## Cost

None.
