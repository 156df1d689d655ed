# 24.1 New claims behind a withheld one block their sender's later mail

State: fixed

## Found by

Simulator seed 1899, at `58dcc534`.

## Symptom

A node restarted with a stored claim, and claimed more messages of the same sender. Before it offered any, that sender was restored
to before those messages and rotated. The sender's next message was claimed and never offered, so it stayed `pending`.

## Cause

The fix of [26.1](26.1-revoked-claims-block-later-mail.md) put the sender's check before the order only for stored claims. The new claims
waited for the withheld one, so they never reached the check that releases them. The consumer's later offers from that sender waited for them.

## Fix

No claim whose sender is revoked or blocked waits for an earlier one. It is withheld if the consumer may have seen it, and otherwise released.

## Tests

`unseen_claim_behind_a_stored_claim_of_a_revoked_key_blocks_no_later_message`

## Cost

One more sender check for each claim that waits for an earlier one.
