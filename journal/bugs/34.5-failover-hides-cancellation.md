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

None was attempted. A node could withhold the requests from before its start until the home hub returns, which would delay them
for the whole failover.

## Tests

Expected to fail: `test_cancellation_in_a_mailbox_prevents_the_offer_after_a_failover` in `tests/regressions/test_hub_removal.py`.

## Remaining

A canceled task starts if the worker's hub crashes with the cancellation in its mailbox, and the worker returns while the
requester is offline.
