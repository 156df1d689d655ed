# 33.1 A canceled, untransmitted message blocks its stream while its sender is offline

State: open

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

None was attempted. Resend the successor whenever the sender fails a message, or transmit nothing behind an unconfirmed failure.

## Tests

In `tests/regressions/test_failed_predecessors.py`, expected to fail: `test_canceled_untransmitted_message_blocks_no_successor`.

## Cost

None.

## Remaining

If a message is canceled just before its first transmission, an absent recipient gets its stream's later messages only once their sender is online too, or the canceled one has expired.
