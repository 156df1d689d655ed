# 2.1 A new message with an expired key is delivered and never offered

State: fixed

## Found by

Independent models that checked clients' requests under faults and tested the node's HTTP API.

## Symptom

A daily job used its key again. With the recipient's clock 30 s behind, or after a pause, the message was `delivered`
and no handler ran.

## Cause

The recipient took a copy as new only if its own clock was between the two expiries.

## Fix

Each copy carries the [send identity](../send-identity.md). A send that was accepted after the recorded one's lifetime,
on either of the sender's clocks, is new. Receipts and tokens name the send.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`: `expired_key_is_new_whatever_the_recipients_clock_reads`,
`expired_key_is_new_after_the_senders_clock_was_set_back`.
The second also passes without the fix; it guards the comparison of run times.

## Cost

That of the [send identity](../send-identity.md). Outbox and inbox rows are migrated to format 3.
