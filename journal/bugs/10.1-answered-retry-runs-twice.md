# 10.1 A retry that was answered in time runs twice

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

A restored sender's retry was `delivered`. The recipient started after the first expiry, and processed the retry's copy.

## Cause

The first send's receipt finished the retry while its copy was in transit, and the recipient's clock then made that copy
new.

## Fix

By the [send identity](../send-identity.md), a receipt finishes only the send that it names, and the copy is a
duplicate.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`receipt_of_the_first_send_does_not_finish_a_retry_whose_copy_is_in_transit`.

## Cost

That of the [send identity](../send-identity.md).
