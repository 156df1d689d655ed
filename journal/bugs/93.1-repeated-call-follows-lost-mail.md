# 93.1 A call that is repeated during a recovery follows later mail

State: fixed

## Found by

A model's [review](../release-review.md).

## Symptom

A restored application repeated its calls 0 to 3 in order, and its node recovered after the first. The recipient processed 1, 2, 3, 0. Release 0.3 kept the order of the calls.

## Cause

The repetition got a new timestamp, and its send record was ignored. The other records were adopted at their earlier timestamps.

## Fix

An untransmitted message with a record's id and content takes that record's timestamp.

## Tests

`calls_that_are_repeated_during_a_recovery_keep_their_order` in `crates/sim/tests/scripted/messaging/endorsement_faults.rs`.
