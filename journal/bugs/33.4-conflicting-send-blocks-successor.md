# 33.4 A restored sender's conflicting send blocks its stream while that sender is offline

State: open

## Found by

An independent model that tested outcomes, cancellations and the relay.

## Symptom

A restored sender used a delivered message's idempotency key for other content, sent another message, and stopped. The recipient then
started and stored the latter, but offered it only once the sender had returned.

## Cause

`record_copy` in `crates/node/src/messaging/inbox/arrival.rs` answers a `Conflicting` copy without changing a row. The record keeps the
sender's earlier key, so `follow_links` counts it as a missing predecessor. The other answers that change no row, such as that to a
repeated task request, take the same path, but were not tested.

## Fix

None was attempted. Record the link of a copy that fails without a row of its own.

## Tests

In `tests/regressions/test_failed_predecessors.py`, expected to fail: `test_conflicting_send_of_a_restored_sender_blocks_no_successor`.

## Cost

None.

## Remaining

If a restored sender reuses an idempotency key for other content, an absent recipient gets that stream's later messages only once the sender is online too, or that message has expired.
