# 95.2 A delegation's revocation ends the tasks of a delegator that is not attached

State: open

## Found by

[The release audit](../release-audit.md).

## Symptom

An agent revokes a delegation between the loss of its hub and the failover. It then recovers with the cause `detached_rotation`, and its open tasks fail as `restored`.
The revocation itself holds.

## Cause

A revocation has the priority of an emergency rotation, so it goes through the cosigners without a session. No verdict then shows that the node is
the agent's only current copy, so the rotation must count as a recovery.

## Possible fix

Let a revocation wait a second for an acting primary, since it revokes no key of its own agent. That delays it in each outage of the whole group.

## Tests

`crates/sim/tests/scripted/messaging/delegation.rs`: `revocation_during_a_hub_crash_ends_no_task_of_the_delegator`. The audit's `check_recovery_causes` skips exactly these recoveries.
