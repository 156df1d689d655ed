# 10.20 A cancellation withdraws nothing under clock skew

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

With the sender's clock 3 minutes ahead or behind, a canceled message stayed in the inbox and was processed.

## Cause

A withdrawal was a copy that had expired half of `max_clock_skew` earlier, on the sender's clock.

## Fix

A withdrawal has the flag `is_withdrawn`, the original expiry and no body.

## Tests

In `crates/sim/tests/scripted/messaging/final_outcomes.rs`:
`cancellation_withdraws_a_copy_whatever_the_senders_clock_reads`.

## Cost

A withdrawal waits for a confirmation, and stays in a mailbox until it is delivered or expires.
