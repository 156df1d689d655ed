# 40.2 A restarted node signs no emergency rotation after an unsettled change

State: fixed

## Found by

An independent model that tested the fix of [4.6](4.6-old-federation-file.md).

## Symptom

Three of five hubs were away, and a removal was published to the other two. A restarted node then signed no emergency rotation. Before `c9453bde`, both hubs got it.
A node that had kept running signed, and after its timeout reported the same result as for a confirmed rotation.

## Cause

The signing permit also served as the confirmation, so both needed the previous threshold. After a timeout, any signed rotation counted as a success.

## Fix

The present quorums grant the permit. Only a confirmed permit, which needs the previous threshold, completes a rotation or a departure.
An emergency rotation with an unconfirmed permit ends in a `timeout` error that says so.

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `rotation_under_a_version_that_the_home_hub_missed_is_signed_and_reported_as_unconfirmed`.

## Cost

Such a rotation can be lost with its holders, as 4.6 describes. Its command prints no report on the spread.
