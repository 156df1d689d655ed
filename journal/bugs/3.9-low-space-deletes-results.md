# 3.9 Briefly low disk space deletes all task results

State: fixed

## Found by

An independent model that tested disks and clocks.

## Symptom

Three seconds with only the reserve free deleted every acknowledged result.

## Cause

Results were evicted while the disk would refuse a new item, for whichever reason.

## Fix

Only the fixed quota of 1 GiB evicts results.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `acknowledged_result_survives_a_briefly_full_disk`.

## Cost

On a small disk, results can make the node refuse new mail until their retention ends.
