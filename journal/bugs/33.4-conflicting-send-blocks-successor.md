# 33.4 A restored sender's conflicting send blocks its stream while that sender is offline

State: partly fixed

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

A finished record takes the link and the expiry of a conflicting send or repeated task request (`link_refused_send`), and keeps its own
identity and outcome. The extension is logged. The refusal therefore holds until that send's expiry, also across a restore, so the send
is never processed after its successors. A retry whose first record may have been pruned gets a failed record of its own.
An `Earlier` copy and one below `pruned_until` have expired, so their successors skip them.

## Tests

In `tests/regressions/test_failed_predecessors.py`: `test_conflicting_send_of_a_restored_sender_blocks_no_successor`. Expected to fail:
`test_conflicting_send_with_an_earlier_expiry_blocks_no_successor`. No test covers the successors of a repeated request or of a retry after pruning.

## Cost

The record is kept until the refused send's expiry, and takes one more entry in the session log.

## Remaining

If a restored sender reuses an idempotency key for other content or a task, and the first message is unfinished or expires later, an absent recipient gets that stream's later messages only once the sender is online too, or the refused send has expired.

The fix is unsafe in both cases. A record that outlives the refused send would also stand for the next send with that id, whose
predecessors could be overtaken. Extending an unfinished message would offer it after its expiry. Both need a separate, logged row
for each refused send, for which there was no time.
