# 98.1 An expired copy makes a claim valid after later mail has passed it

State: fixed

## Found by

[A reading](../release-review.md) of the fix of [96.5](96.5-ended-chain-blocks-later-mail.md). No release has delegations.

## Symptom

A restarted node withheld a claim whose chain had ended. The sender changed its chain, and the new copy was delayed until after the message's expiry.
The consumer got the sender's next message, and then the expired one.

## Cause

The fix of 96.5 assumed that no copy arrives after the expiry. But any copy with the same content replaced a claimed message's chain.

## Fix

The node ignores an expired copy of a claim that has expired with an invalid chain.

## Tests

In `crates/sim/tests/scripted/messaging/delegation.rs`: `copy_that_arrives_after_its_expiry_follows_no_later_message`.
