# 20.5 A restart makes a dead letter of a live consumer's claim

State: fixed

## Found by

An independent model that tested the message path.

## Symptom

A handler ran past its message's expiry, the sender rotated and the node restarted. The acknowledgement got `not_claimed`.

## Cause

The fix of 1.5 failed a withheld claim at its expiry, although its lease was live.

## Fix

The claim stays until its consumer settles it or dies, and at most 7 days beyond its expiry.

## Tests

In `crates/sim/tests/scripted/messaging/sender_checks.rs`: `expired_claim_of_a_live_consumer_survives_a_rotation_and_a_restart`.

## Cost

A withheld claim whose response was lost becomes a dead letter up to 7 days later. Until then a new message with its id waits at its sender.
