# 34.1 A hub that is added again signs a revoked key

State: partly fixed

## Found by

An independent model that tested the runbooks under faults.

## Symptom

While its hub was down, an agent moved away and rotated in an emergency. The hub was removed, and 14 hours later added again with
its intact disk. It got five other cosigners. A copy of the node without the secret then attached with the revoked key, and a peer
without a pin processed its message. So did the owner's restored directory. Neither raised `clone` or `restored`.

## Cause

`add_hubs` (`protocol/src/federation/planning.rs:108`) treats a former key as a new hub. Its cold start reads only the new
cosigners, and a signing key ends the withholding. The rotation's bulletin has expired after 12 hours.

## Fix

The hub searches the earlier federation versions for its own removals (`hub/src/witness/catch_up/former_groups.rs`). Before it
catches up on any agent, it pulls the retained replicas of the cosigners that it had at each. Every hub now answers a home hub's
pulls. The file's format is unchanged, and an emptied hub fetches the versions from its peers.

Refusing the key in `add-hub` was rejected: it covers no file from 0.2, and leaves a hub that was removed by mistake no way back.
An owner proof would not stop the restored directory.

## Tests

`test_hub_that_is_added_again_signs_no_revoked_key`, with an intact and an empty disk, and
`test_hub_that_is_added_again_serves_its_abandoned_agents` in `tests/regressions/test_hub_removal.py`.

## Cost

A hub that is added again serves nobody until a majority of its former cosigners run, and waits 10 s more for the rest. Any hub
waits 10 s, once, if no peer has an earlier version that its search needs.

## Remaining

A hub that is added again with other cosigners can still sign a revoked key if every former cosigner that stored the revocation
has left or lost it, or if neither the hub nor a peer supplies a version that lists its former group. Hubs do not exchange version 1.

The session log of a failover before the removal is not merged. This follows from the code, and no test shows an effect.

The case `(5, 'cosigners')` of `test_hub_that_is_added_again_signs_no_revoked_key` empties the store of every former cosigner, and
is expected to fail.
