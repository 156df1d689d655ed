# 24.3 A reused key overwrites a pending row, and cuts its stream

State: fixed

## Found by

Simulator seed 1000000007721, at `fade0641`, as a failed assertion of the ledger.

## Symptom

A node reported a keyed message as `expired`, and crashed at once. Over 10 minutes later it started, and got the key again in its first step.
Another pending message of the same stream was then not sent, and the new one overtook it.

## Cause

A cutoff makes an expiry final before the scan of the expiry index moves the row. Until then `resolve_message` presents the pending row as finished.
`find_earlier_outcome` freed such a key by deleting an outcome that did not exist, and the new message overwrote the row with its stream's links.

## Fix

`find_earlier_outcome` finishes the pending row before it deletes the outcome.

## Tests

`key_of_a_message_that_expired_just_before_a_crash_is_reused_in_the_first_step`
