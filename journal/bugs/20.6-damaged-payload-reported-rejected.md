# 20.6 A damaged inbox payload is reported as rejected

State: fixed

## Found by

An independent model that tested the message path.

## Symptom

The sender got `rejected`, although no application had seen the message.

## Cause

The offer used that reason for an unreadable body.

## Fix

The message fails as `payload_damaged`. No dead letter is kept, since it has no payload to retry.

## Tests

In `crates/sim/tests/scripted/messaging/damaged_payloads.rs`: `message_that_is_damaged_in_the_inbox_fails_alone`.

## Cost

None.
