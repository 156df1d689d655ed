# 2.9 A reused key fails after the recipient's restore

State: fixed

## Found by

An independent model that tested the node's HTTP API.

## Symptom

For seven days after the restore, each new message with an earlier key failed as `outcome_unknown`.

## Cause

An imported claim applied to every message with its id.

## Fix

It does not apply to a send that was accepted after its expiry, unless that may repeat a lost call.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`: `imported_claim_does_not_fail_a_later_message_with_its_key`.

## Cost

That of the [send identity](../send-identity.md).
