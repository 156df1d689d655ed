# 10.14 A retried dead letter fails a new message with its key

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

While a retried dead letter waited, a new message with its expired key failed as `rejected`, unseen.

## Cause

Every copy with the dead letter's id got its reason.

## Fix

By the [send identity](../send-identity.md), the copy is a new message. It waits at its sender until the retried one is
settled.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`reused_key_waits_for_a_retried_dead_letter_instead_of_getting_its_reason`.

## Cost

That of the [send identity](../send-identity.md).
