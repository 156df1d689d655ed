# 19.2 A recovered sender's delayed retry fails

State: open

## Found by

A review of the documented limits.

## Symptom

A message with `retry` fails as `sender_restored`, although no earlier call reached the node.

## Cause

The recipient deletes a record `max_clock_skew` after its expiry, and keeps only the latest deleted expiry for the pair.

## Fix

None exists without keeping records for longer. In one history, the sender's lost state sent the retry's key, and in another a different key with the
same expiry. Once the record is deleted, all disks are the same in both. Processing the retry would run the handler twice in the first.
Keeping each record for 7 more days would tell them apart, at eight times the default number of records. That was not attempted, for lack of time.

## Tests

`delayed_retry_of_a_recovered_sender_is_delivered` in `crates/sim/tests/scripted/messaging/final_outcomes.rs` is expected to fail.

## Cost

None.

## Remaining

A recovered sender's `retry` can fail as `sender_restored` if it is in transit for over `max_clock_skew`, or repeats a finished message of 0.1 or 0.2.
