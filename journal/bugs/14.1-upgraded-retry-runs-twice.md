# 14.1 A timely retry that waits during the upgrade runs twice

State: partly fixed

## Found by

An independent model that tested the send identity.

## Symptom

A restored sender of 0.2 accepted a `retry` before the first expiry. Version 0.3 transmitted it after that expiry, and
the handler ran again.

## Cause

A migrated message has no send identity, so the recipient's clock decided, as in 2.3.

## Fix

A migrated retry of a recovered sender is transmitted with an identity that is derived from its creation time and
expiry.

Version 0.1 stored no creation time, so its retry counts as accepted 7 days before its expiry.

A copy that was sealed before the upgrade cannot be judged. In one history, a restored sender accepts a retry just before the first expiry. In another,
it accepts a new message with the key just after it, with a shorter lifetime. If the recipient has never rotated, both copies have the same fields. Failing
such copies, or asking for new ones, would lose the waiting mail of each sender that has ever recovered, or of each that is offline.

## Tests

In `crates/node/src/messaging/inbox/send_comparison.rs`: `retry_repeats_a_record_without_a_digest_only_if_the_bodies_are_equal`, and the expected
failure `timely_retry_without_an_identity_is_no_new_message`. In `outbox/transmit.rs`: `migrated_retry_is_accepted_no_later_than_its_call`.

## Cost

Such a retry fails as `sender_restored` if the first message is finished, as in 14.2.

One of 0.1 also fails if its recipient has deleted the record of a message that expired in the 7 days before its own expiry.

## Remaining

A restored sender's timely retry still runs twice if its copy was sealed before the upgrade, waited at a hub, and arrives after the first expiry.
