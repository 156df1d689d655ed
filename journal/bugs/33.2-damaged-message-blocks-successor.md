# 33.2 A damaged payload in an outbox blocks its stream while its sender is offline

State: open

## Found by

An independent model that tested outcomes, cancellations and the relay.

## Symptom

A message failed as `payload_damaged` at its sender, and the next one reached the mailbox. The sender stopped and the recipient started.
It offered that message only once the sender had returned, although a damaged payload should affect only its own message.

## Cause

`fail_damaged_message` in `crates/node/src/messaging/outbox/failures.rs` runs after the successor was sealed. It relies on
`UnknownPredecessor`, which only a running sender answers.

## Fix

None was attempted. Resend the successor, as for [33.1](33.1-canceled-message-blocks-successor.md).

## Tests

In `tests/regressions/test_failed_predecessors.py`, expected to fail: `test_damaged_outbox_payload_blocks_no_successor`.

## Cost

None.

## Remaining

After `payload_damaged` at a sender, an absent recipient gets that stream's later messages only once the sender is online too, or the damaged one has expired.
