# 33.3 A withdrawal replaces no stored copy after a failover of the sender's hub

State: open

## Found by

An independent model that tested outcomes, cancellations and the relay.

## Symptom

A message waited in the mailbox of a stopped node. The sender's hub stopped, and the message was canceled through the acting primary.
The recipient started 3 s later, and its consumer got the message. Without the failover it does not.

## Cause

`compute_copy_id` in `crates/hub/src/relay/backlog.rs` covers `source_hub`, and `store_envelope` matches other sources only within the
recipient's group. So the withdrawal goes to the end of the mailbox, and the message is claimed before it arrives.

## Fix

None was attempted. Let a newer copy from a member of the sender's group displace one with an equal header from another member.
Alternatively, let all of a sender's messages await the `MailboxBarrier`, as task requests do.

## Tests

In `tests/regressions/test_surviving_copies.py`, expected to fail: `test_withdrawal_through_an_acting_primary_replaces_the_stored_copy`.

## Cost

None.

## Remaining

A message that was canceled while it waited in a mailbox is processed if the primary of its sender's group changed before the cancellation.
