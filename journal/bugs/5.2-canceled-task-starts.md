# 5.2 A task that was canceled while its worker was down starts

State: partly fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

Requests were offered while their cancellations were still in the mailbox, or after a restore had lost them.

## Cause

The node claimed a request as soon as it arrived. A cancellation of an unclaimed request advanced no state version.

## Fix

After an attach, a sender's requests wait until the hub returns a `MailboxBarrier`, which follows that sender's stored mail. A cancellation's arrival advances the state version, so a restore that loses it causes a recovery.

The first version ended every wait a minute after the attach. Now a request from before the attach waits until the backlog has made no
progress for a minute, both at the node and at the hub.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `task_whose_cancellation_waits_in_the_mailbox_is_not_offered`, `task_whose_cancellation_a_restore_loses_is_not_offered`,
`task_whose_cancellation_follows_minutes_of_backlog_is_not_offered`.

## Cost

A new frame. In the first minute after an attach, each sender's first task waits for one round trip and for that sender's backlog. A request
from before the attach, and the rest of its stream, wait for all of that backlog that the inbox admits.

## Remaining

A canceled task still starts if its cancellation waits behind a full inbox or was not in the mailbox when the worker attached and is still in transit (`cancellation_behind_a_full_inbox_prevents_the_offer`).

No fix can cover a cancellation that is in transit. In one history the requester has canceled and that message is delayed, and in the
other it has not canceled. The worker's node has received the same, and must offer the request in the second.

Behind a full inbox it is the same history at the node, since the cancellation follows messages that the node has refused. Waiting for
it is a deadlock, because only offering the request frees space. A cancellation outside its stream's order would fix that case; it
changes the hubs' mailboxes and there was no time to attempt it.
