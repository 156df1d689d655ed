# 26.1 Stored claims under a revoked key block their sender's later mail

State: fixed

## Found by

Simulator seed 710001006, at `b4361e6`.

## Symptom

A node restarted with several claims from one sender, which was restored to before those messages and rotated. The sender's
next message was claimed and never offered, so it stayed `pending`.

## Cause

An offer checked the order before the sender. The first stored claim was withheld for its revoked key. The others only waited for
it, so they kept their slots, and the consumer's later offers from that sender waited for them. No new copy could end the wait.

## Fix

A stored claim whose sender is revoked or blocked is withheld whatever precedes it.

## Tests

`stored_claims_that_a_restored_sender_has_lost_block_no_later_message`

## Cost

One more sender check for a stored claim that waits for an earlier one.
