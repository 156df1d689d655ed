# 71.4 A promotion after a group restore starts again at term 1

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

The group and a replica were restored empty. After `promote`, every running client got `not_active` for good, and a replica with an old store never joined.

## Cause

The term followed the clock only if the replica knew a later term than the group's.

## Fix

Only the founder creates a register with term 1.

## Tests

`empty_replica_is_promoted_only_after_a_restore_and_above_every_forgotten_term` in `crates/sim/tests/scripted/replicas.rs`.
