# 33.3 A withdrawal replaces no stored copy after a failover of the sender's hub

State: fixed

## Found by

An independent model that tested outcomes, cancellations and the relay.

## Symptom

A message waited in the mailbox of a stopped node. The sender's hub stopped, and the message was canceled through the acting primary.
The recipient started 3 s later, and its consumer got the message. Without the failover it does not.

## Cause

`compute_copy_id` in `crates/hub/src/relay/backlog.rs` covers `source_hub`, and `store_envelope` matches other sources only within the
recipient's group. So the withdrawal goes to the end of the mailbox, and the message is claimed before it arrives.

## Fix

A new copy from a member of the sender's group exchanges positions with the first untransmitted, older copy with an equal header from
another member (`move_before_older_copies`). The withdrawal then arrives first, and the message is a duplicate of it.
Replacing the older copy was rejected: any one member of the sender's group could then delete an offline sender's mail.

## Tests

In `tests/regressions/test_surviving_copies.py`: `test_withdrawal_through_an_acting_primary_replaces_the_stored_copy`.

## Cost

After a failover, the mailbox reads and writes each resent message's two copies once more. A hub whose disk is nearly full does not
exchange them, so a consumer can claim the message first, as `may_have_been_processed` states.
