# 71.1 A former active replica rewrites a lost register

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

The active replica is cut off, the standby takes over, and the group is restored. If the former one reaches the group first, it continues on its old store.
A handler ran twice, an accepted message and a token were lost, and no alert was raised. The successor then set its store aside.

## Cause

Any replica that believed it was active could rewrite the register. The only record of the takeover outside the group is at the successor.

## Fix

The rewrite waits until each member that commits wait for has reported the group's value after the loss, as a standby or with a whole store. A waiting replica
now always reports its store's last commit, whose term ends an earlier one.

The cost: if a standby is lost while the group is down and is then restored, the node waits for that standby or for its operator.

## Tests

`former_active_replica_does_not_rewrite_a_lost_register` and `rewrite_of_a_lost_register_continues_once_a_restarted_member_answers` in `crates/sim/tests/scripted/replicas.rs`.
