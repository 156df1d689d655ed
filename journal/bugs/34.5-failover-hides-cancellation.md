# 34.5 A canceled task starts after a failover

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

A request waited at a stopped worker's node, and its cancellation in the mailbox. The requester stopped, and the worker's hub was
killed. The node attached at the backup, and offered the request.

## Cause

The acting primary returns the `MailboxBarrier` of [5.2](5.2-canceled-task-starts.md) for its own mailbox, and only the home hub
has the cancellation.

## Fix

None exists while a mailbox is on one hub and a failover delivers mail. In history A, the requester has canceled, and the worker's hub has
stored that and crashed. In B, it has not canceled. The requester is offline in both, and the worker's node and all running hubs of
its group have received the same frames. The node must offer the request in B, however long the hub stays away, and so does in A.

Storing each cancellation at the backup before its acknowledgement would separate the two. Hubs cannot read envelopes, so that means
replicating every mailbox. There was no time to attempt it.

## Tests

Expected to fail: `test_cancellation_in_a_mailbox_prevents_the_offer_after_a_failover` in `tests/regressions/test_hub_removal.py`.

## Remaining

A canceled task starts if the worker's hub crashes with the cancellation in its mailbox, and the worker returns while the
requester is offline.
