# 88.2 An emergency rotation after a lost link leaves the agent to a copy

State: fixed

## Found by

A model's [review](../scale-review.md).

## Symptom

A node lost its link, and a copy with the secret attached. The node then made an emergency rotation through the cosigners. The copy recovered and kept the agent, and the node entered `conflict`.

## Cause

A displaced process stopped only for an emergency rotation that raised the fence, or for a later attach. Such a rotation no longer raises the fence, and the node could not yet attach. Without `9914b674`, which made that change, the node wins.

With `--replace-secret` the node wins. Otherwise `zoweave agent recover` ends the conflict. The old key is revoked in both cases, and a copy without the secret cannot recover.

## Fix

That change is reverted, so such a rotation is a recovery again, as in 0.3. It ends the agent's tasks, which fails hundreds in each failover during 2,500 rotations a second.

## Failed attempt

We let `StaleLog` count any emergency rotation as superseding while no process had attached with a later key. That fixed this case. But a restored node then entered `conflict` when a peer brought back
its own lost rotation, which `peer_brings_back_a_rotation_that_the_group_and_the_node_have_lost` forbids.

To tell those apart, the statement must say that it was signed while detached, or the cosigners must report another process's attachment before the node signs.

## Tests

`crates/sim/tests/scripted/identity/failover_clones.rs`: `emergency_rotation_after_a_lost_link_displaces_a_copy_that_attached_meanwhile`.
