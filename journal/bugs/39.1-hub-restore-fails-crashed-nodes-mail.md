# 39.1 One hub's restore fails the waiting mail of a node that only crashed

State: fixed

## Found by

An independent model that reviewed the documents.

## Symptom

A node, its primary and its backup crashed, and only the primary was restored. A message that no consumer had claimed failed as `outcome_unknown`.
Neither a hub's restore nor a crash may fail a message.

## Cause

A restarted backup's log did not suffice for a new view. Its rollback counter followed
a report by up to a second, so it could not tell a crash from a rollback of its last reports. The view started with an empty log.
The node found no entry, and recovered with a [`mail_fence`](../../docs/protocol/recovery.md#after-a-recovery).

## Fix

A majority now stores every report ([quorum-log.md](../quorum-log.md)), so the members that kept running have the entry. Within the two-hub log no cheap fix existed:
only the primary's counter could tell a crash from a rollback, and it did not say which reports the backup had to hold.

## Tests

In `tests/regressions/test_documented_limits.py`: `test_crash_of_a_node_and_its_view_hubs_fails_no_waiting_mail`.

## Cost

Six hubs store the log instead of two.
