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

## Tests

In `crates/node/src/messaging/inbox/send_comparison.rs`:
`retry_repeats_a_record_without_a_digest_only_if_the_bodies_are_equal`.
`timely_retry_without_an_identity_is_no_new_message` is the expected failure. No test in the repository covers the
sender's derivation.

## Cost

Such a retry fails as `sender_restored` if the first message is finished, as in 14.2.

## Remaining

A restored sender's timely retry still runs twice if it arrives after the first expiry, and either 0.1 accepted it, or
its copy was sealed before the upgrade and waited at a hub.
