# 70.4 A retry with a reused key fails on the imported claim of an expired message

State: open

## Found by

The simulator, with seeds 1000070300288 at `3ba8e75b` and 1000070401392 at `b259b9ae`. The protocol of 0.3 has the same rule.

## Symptom

A message was delivered, and expired. Both nodes were then restored, and recovered with complete entries. The sender used the key again, with other content and `retry`.
That message failed as `outcome_unknown`, although no process had claimed it. The limits of the guarantees name this only for a recipient without an entry.

## Cause

An imported claim has no digest of the content. A recovered sender's `retry` may repeat a lost send, so `may_have_lost_claim` refuses it even after that claim's expiry.

## Fix

None yet. A retry is deduplicated only before the first message expires, so the claim could be ignored. But across a restore nothing shows whether the sender's clock was right.

## Tests

Expected to fail, in `crates/sim/tests/scripted/messaging/restored_senders.rs`: `retry_with_an_expired_key_and_other_content_is_delivered_after_restores_of_both_nodes`.
The checker has no exemption for it.

## Remaining

A recovered sender's `retry` fails as `outcome_unknown` if it reuses an expired key whose claim its recipient has imported.
