# 39.1 One hub's restore fails the waiting mail of a node that only crashed

State: open

## Found by

An independent model that reviewed the documents.

## Symptom

A node, its primary and its backup crashed, and only the primary was restored. A message that no consumer had claimed failed as `outcome_unknown`.
Neither a hub's restore nor a crash may fail a message.

## Cause

A restarted backup's log does not suffice for a new view (`select_logs` in `crates/hub/src/views/sources.rs`). Its rollback counter follows
a report by up to a second, so it cannot tell a crash from a rollback of its last reports. The view starts with an empty log.
The node finds no entry, and recovers with a [`mail_fence`](../../docs/protocol/session-log.md#after-a-recovery).

## Fix

No fix was tried. With the present confirmations, the recovery is necessary. In history A, the three processes crash at time T. In B, a claim
is confirmed and its handler runs within a second of T, and the node and the backup are rolled back in place to T. The primary is restored in both.
Only the primary's counter can differ, and it does not say which reports the backup must hold.

A fix needs a majority to store the backup's counter before each confirmation, as it stores the primary's. That adds a round trip and a sync to each claim.
A restored backup needs more: the restarted primary's log is discarded too, since the members that store its counter may also have been restored.

## Tests

Expected to fail, in `tests/regressions/test_documented_limits.py`: `test_crash_of_a_node_and_its_view_hubs_fails_no_waiting_mail`.
A restored backup and a removed hub have no such test.

## Cost

None.

## Remaining

A node that only crashed rotates its agents and fails their tasks and waiting mail, if its primary or backup is restored, or the primary is removed, while the other has restarted or is still copying.
