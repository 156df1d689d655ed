# 71.3 `promote` accepts an empty or outdated replica beside a current one

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

A restarted member waited for an absent one, and `promote` at a third, empty replica succeeded. The member set its store aside, and its next restart would have deleted that.
The runbook said that the hub refuses this.

## Cause

The hub's probe counts only a process that has its member id in memory, and the replica checked only for an unfinished copy.

## Fix

A replica refuses the command if a waiting peer has a later commit, or if its own store is empty and not from `node restore --empty`.

## Tests

`outdated_replica_is_not_promoted_beside_a_restarted_member` in `crates/cli/tests/cli/replicas.rs`. The test of [71.4](71.4-promotion-repeats-term.md) covers the empty store.
