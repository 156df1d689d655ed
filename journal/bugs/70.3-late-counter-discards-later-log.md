# 70.3 A counter that a running node returned too late discards the log at a later restart

State: partly fixed

## Found by

The simulator, with seeds 70301120 and 3000000000938 at `3ba8e75b`, once a majority's rollback no longer excused the rest of a run.
Seeds 1690 at `548cb038` and 3000000000213 at an unpublished commit showed two gaps in the first fix.

## Symptom

Both of two hubs were restored, and the group continued. Later both restarted with intact disks. The home hub raised `hub_restored`, the new view lacked confirmed reports,
and an agent whose node had only crashed recovered.

## Cause

A running node keeps the highest rollback counter that it has seen, and a hub compares returned counters only at its start. One that arrives later is ignored, so the hub's
counter stays below it. At the next start the node returns it in time, and it looks like a new rollback. [4.9](4.9-session-log-of-a-rolled-back-majority.md) withdrew
stored counters for this reason, but those in memory do the same. A group with empty disks does not even wait for them, as in both seeds.

## Fix

A home hub that found no counter, on its disk or in its group, raises its own to each one that reaches it later. Such a group has no log that the counter could have exposed.
Every member passes such a counter on, also after its catch-up, and the home hub stores it at once instead of with its next counter.

After other restores that would discard the only evidence of a missed rollback, so it was not done.

## Tests

In `crates/sim/tests/scripted/rollbacks.rs`: `late_counter_from_before_the_loss_of_all_disks_causes_no_recovery`. `late_counter_from_before_a_restore_causes_no_recovery` is expected to fail.
The checker has no exemption for it.

## Remaining

After the restore of a majority, a restart of the group can discard its session log once more, until the home hub's counter has passed the lost one or the nodes that have it have restarted.
After the loss of all disks, that takes a node whose counter reaches the home hub only after that hub's next restart.
