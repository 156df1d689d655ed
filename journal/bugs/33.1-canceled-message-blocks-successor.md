# 33.1 A canceled, untransmitted message blocks its stream while its sender is offline

State: fixed

## Found by

An independent model that tested outcomes, cancellations and the relay.

## Symptom

An application sent two messages while the hubs were paused for 0.5 s, and canceled the first. Its node stopped 10 s after the second had
reached the mailbox. The recipient then started and stored the second message, but offered it only once the sender had returned.

## Cause

`schedule_failure` in `crates/node/src/messaging/outbox/failures.rs` keeps the message in its stream until the hub confirms the failure.
A successor that is sealed meanwhile names it as its predecessor. `handle_confirmation` then finishes it without a withdrawal or
`resend_successor`, and probes find the successor in the mailbox.

## Fix

`record_outcome` rewinds the stream when it finishes a message that the cursor has passed and that was never transmitted. Resending only
the next message would not suffice, because the expiry chains of later ones can name the failed message too.

## Tests

In `tests/regressions/test_failed_predecessors.py`: `test_canceled_untransmitted_message_blocks_no_successor`.

## Cost

The messages that were sealed during the confirmation are transmitted twice.
