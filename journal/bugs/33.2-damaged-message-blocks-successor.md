# 33.2 A damaged payload in an outbox blocks its stream while its sender is offline

State: fixed

## Found by

An independent model that tested outcomes, cancellations and the relay.

## Symptom

A message failed as `payload_damaged` at its sender, and the next one reached the mailbox. The sender stopped and the recipient started.
It offered that message only once the sender had returned, although a damaged payload should affect only its own message.

## Cause

`fail_damaged_message` in `crates/node/src/messaging/outbox/failures.rs` runs after the successor was sealed. It relies on
`UnknownPredecessor`, which only a running sender answers.

## Fix

`fail_damaged_message` rewinds the stream. An earlier process may have transmitted an intact copy, which the resent messages could
overtake. So it also withdraws a message that belongs to no task, as a cancellation does.

## Tests

In `tests/regressions/test_failed_predecessors.py`: `test_damaged_outbox_payload_blocks_no_successor`.

## Cost

The later messages are transmitted twice. An intact copy that no consumer has claimed is no longer processed after its sender has reported the failure.
