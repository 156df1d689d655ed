# 4.2 A report is confirmed before a rollback counter covers it

State: fixed

## Found by

An independent model that tested the documented limits, and simulator seed 308203216.

## Symptom

A node, its primary and its backup returned to snapshots while four hubs survived. A handler ran twice, with no alert.

## Cause

The counter followed a report by up to a second, and in a partition without bound. Snapshots from that window had the group's latest counter.

## Fix

The primary writes a counter in the commit of each batch, and confirms the batch only once a majority stores that counter. Up to 32
counters are replicated at a time. The backup's counter stays lazy, since a restarted backup's log never suffices alone. The mark for an
overdue counter is gone; it had turned crashes into lost logs (4.3).

## Tests

In `crates/sim/tests/scripted/session_log.rs`: `claim_whose_counter_no_majority_stores_runs_no_handler`, which also runs without the
rule, and `restore_of_the_node_and_both_hubs_is_detected_right_after_a_report`, which is the seed's case.

## Cost

A confirmation takes two consecutive syncs instead of two parallel ones, and a round trip to the nearest majority instead of the backup. Each
batch costs a signature, and a verification and a sync at three cosigners. A primary that is cut off from its group's majority confirms nothing.

## Replaced tests

- `backup_taken_while_the_counter_is_overdue_is_not_trusted` required deliveries while no counter was replicated. The first test above
  restores the same three processes under the same dropped frames.
- `restarted_hubs_merge_their_logs` rolled the primary back within its counter, which can no longer lose a claim.
  `restarted_backups_log_does_not_suffice` does that to the backup, and still fails without its rule.
- `deposed_primary_confirms_no_claim` now lets the counters through, so that it still fails without its rule.
