# 2.5 A used key with another payload is delivered and never offered

State: fixed

## Found by

Independent models that checked clients' requests under faults and tested the node's HTTP API.

## Symptom

After the sender's restore, or if the payload only gained a `/`, the second payload got the first one's `delivered`.

## Cause

The recipient's record had no digest. The sender accepted two checksums, of which one covered the payload followed by
`/` and the queue.

## Fix

Both nodes compare a BLAKE3 digest with an unambiguous input. The sender answers `idempotency_conflict`, and after its
restore the message fails as `sender_restored`.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`used_key_with_other_content_fails_after_the_senders_restore`,
`used_key_with_a_slash_appended_to_the_payload_is_a_conflict`.

## Cost

Records of 0.1 and 0.2 have no digest, so a restored sender's repetition of such a message fails unless it has `retry`.
Repeating a message of 0.1 whose payload ends in `/` and its queue is refused.
