# 4.9 A rollback in place of all signers revives a revoked key

State: partly fixed

## Found by

An independent model that reproduced the documented limits.

## Symptom

The home hub and three cosigners returned to snapshots without a restore mark, and signed for a revoked key.

## Cause

A cold start used none of the survivors' evidence.

## Fix

A low rollback counter counts as a restore mark. A cold start waits up to 3 s for the members' counters and for all neighbors' bulletins.
Peers' pins are [fetched](4.8-shown-rotation-lost.md).

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `rollback_counters_of_survivors_reveal_…`, and the expected failure
`rollback_of_all_signers_that_leaves_no_evidence_is_detected`.

## Cost

A cold start takes 3 s longer while any neighbor is away.

## Remaining

A revoked key gets a notice if the signers are rolled back in place, and no reachable survivor has a later counter, the bulletin or a pin.

In one history, four hubs lose power at time T. In the other, they are snapshotted and partitioned at T, sign a rotation, and are rolled back,
while the owner stays offline. All six disks are equal in both, since the two survivors got no frame after T. In the first, the login with the
old key comes from the owner's node without its offline secret, and must succeed.

An unreachable survivor changes nothing. Add to both histories a peer that goes offline for good, in the second with the pin. Every frame that the hubs get is still equal,
and the first history must still succeed, so each wait for evidence must end. A restarted node has forgotten its counters.
[Storing them](4.9-session-log-of-a-rolled-back-majority.md#failed-attempts-and-wrong-guesses) was tried and withdrawn.

The same holds if the hubs know of their restore, but the node with the secret is rolled back in place. It then equals a node that never rotated, whose owner proof must release the agent.
