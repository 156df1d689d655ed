# 70.3 A counter that a running node returned too late discards the log at a later restart

State: open

## Found by

The simulator, with seed 70301120 at `3ba8e75b`, once a majority's rollback no longer excused the rest of a run.

## Symptom

Both of two hubs were restored, and the group continued. Later both restarted with intact disks. The home hub raised `hub_restored`, the new view lacked confirmed reports,
and an agent whose node had only crashed recovered.

## Cause

A running node keeps the highest rollback counter that it has seen, and a hub compares returned counters only at its start. One that arrives later is ignored, so the hub's
counter stays below it. At the next start the node returns it in time, and it looks like a new rollback. [4.9](4.9-session-log-of-a-rolled-back-majority.md) withdrew
stored counters for this reason, but those in memory do the same.

## Fix

None yet. The home hub could raise its counter above each one that arrives late. That would also discard the only evidence of a rollback that it has missed, so it should record the loss then.

## Tests

Expected to fail, in `crates/sim/tests/scripted/rollbacks.rs`: `counter_that_a_running_node_returned_late_causes_no_recovery_after_a_later_crash`.
The checker has no exemption for it.

## Remaining

After the restore of a majority, a restart of the group can discard its session log once more, until the home hub's counter has passed the lost one or the nodes that have it have restarted.
