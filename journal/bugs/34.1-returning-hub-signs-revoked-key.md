# 34.1 A hub that is added again signs a revoked key

State: open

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

None was attempted. `add-hub` could refuse a key that an earlier version listed. Or the hub could attach none of its stored agents
before it has read its last former cosigners. An owner proof would not stop the restored directory.

## Tests

Expected to fail: `test_hub_that_is_added_again_signs_no_revoked_key` in `tests/regressions/test_hub_removal.py`.

## Remaining

If a hub that missed an agent's move is removed, and over 12 hours after that agent's last rotation is added again with other
cosigners, the agent's revoked key gets a notice there.
