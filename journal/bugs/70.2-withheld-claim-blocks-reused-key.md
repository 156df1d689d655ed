# 70.2 A stored claim under a revoked key blocks the next message with its id

State: open

## Found by

The simulator, with seed 1000000007184 at `8bbdda5e`. Release 0.3 has the same two rules.

## Symptom

A recipient's node stopped after it had stored a claim, and before any consumer got the message. The sender was restored to before that message, and recovered.
After the message's expiry it used the idempotency key again. The new message stayed `pending` although both agents were attached and a consumer polled.

## Cause

After a restart the consumer may have seen any stored claim. One under a revoked key is not offered, and stays until `MAX_MESSAGE_TTL` after its expiry, so that a
running handler can still acknowledge it (`inbox/dispatch/offers.rs`). A consumer can settle by the id alone, so a later message with that id is rejected while
the claim lasts (`inbox/arrival.rs`). The consumer's polls renew the lease of a claim that it does not know.

## Fix

None yet. Ending the claim early would let a late acknowledgement settle the new message. A poll would have to say which claims the consumer holds.

## Tests

Expected to fail, in `crates/sim/tests/scripted/messaging/restored_senders.rs`: `expired_claim_under_a_revoked_key_delays_no_later_message_with_its_id`.
The checker has no exemption for it.

## Remaining

A restored sender's message can wait until it expires, if it reuses the idempotency key of a lost message whose claim the recipient stored just before a restart. It moves on once that consumer's lease ends.
