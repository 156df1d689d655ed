# 15.1 A pending change is signed among the lost rotations

State: fixed

## Found by

An independent model that tested the detection of restores.

## Symptom

A node and its group were restored. A move or a change of the secret stayed pending, and `agent recover --lost-rotations` signed it at a lost
sequence number. A peer's pin then made the agent `duplicitous`. A change that was requested before the hubs' start did not wait at all.

## Cause

Only an active agent deferred its change, and the repeated rotations are recoveries. The node also learned of a group restore only from the home
hub, while the cosigners could grant a permit earlier.

## Fix

While the log is incomplete, no event counts as the preparation of a change, in any phase. A `SubmissionResult` has `needs_owner_proof`, which makes
a restored node defer changes as `NeedOwnerProof` does.

## Tests

In `tests/regressions/test_group_restores.py`: `test_pending_change_follows_the_lost_rotations`, for both orders.

## Cost

One more byte in a frame. A dishonest cosigner can delay a restored node's change until the agent attaches or the operator gives `--lost-rotations`.
