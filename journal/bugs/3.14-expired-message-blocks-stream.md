# 3.14 An expired message blocks its stream while its sender is offline

State: partly fixed

## Found by

Independent models that checked clients' requests under faults and tested the node's HTTP API.

## Symptom

A short task's update expired in a mailbox. The next task's result arrived, took no effect, and that task failed at its
deadline.

## Cause

A copy named only its predecessor's id, so only the sender could close a gap.

## Fix

A copy lists its predecessor and the earlier messages that outlive it, with their expiries. The recipient skips each
missing one once it has expired, and refuses a skipped message even if its clock is set back. Beyond six elements, the two with the closest expiries merge.

## Tests

In `crates/sim/tests/scripted/messaging/missing_predecessors.rs`:
`messages_that_expired_in_the_mailbox_block_no_later_one`, `lost_message_blocks_its_stream_exactly_until_its_expiry`.
`many_messages_with_decreasing_expiries_block_no_later_one` covers long lists.
`message_between_two_merged_expiries_blocks_no_later_one` is the expected failure.
`crates/protocol/src/expiry_chain.rs` has a property test.

## Cost

23 bytes for each element, one more read for each transmission, and one for each arrival.

## Remaining

If seven or more pending messages have ever earlier expiries, a stream can wait for its offline sender between two of those expiries.

No copy of bounded size can fix that, since hubs keep nothing of a lost or expired copy. With enough pending messages, two lists of decreasing expiries
yield the same last copy. Let the recipient get that copy, and the messages before the first difference. Its state is then the same in both histories, but
between the two differing expiries one requires it to continue, and the other to wait for a live message. A longer list only raises the number seven.
