# 14.7 A retry rewrites `delivered` as `outcome_unknown`

State: fixed

## Found by

An independent model that tested the send identity.

## Symptom

After downtime beyond a key's expiry, a `retry` changed the first message's outcome. The fix of 2.6 caused it.

## Cause

The call's failure was stored under the first message's id.

## Fix

The failure has an id of its own, which the call returns.

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `retry_after_downtime_leaves_the_earlier_outcome_unchanged`.

## Cost

In this one case, the returned id is not the one that the key determines.
