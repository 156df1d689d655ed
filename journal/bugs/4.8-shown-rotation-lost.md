# 4.8 A partitioned hub confirms a rotation and loses it

State: partly fixed

## Found by

An independent model that reproduced the documented limits.

## Symptom

A hub without its cosigners told the command that a rotation had reached it, and pushed the rotation to a peer. After its restore it signed the old tip.

## Cause

`Received` meant only that the hub had the bulletin. A peer showed its pin only after a lookup had returned an earlier tip.

## Fix

A hub answers `Received` only once it has no round open for the agent. After its catch-up it compares watch lists with its logs, and sends
`RequestEvents` for a later tip (`lookup/later_tips.rs`).

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `unreplicated_rotation_is_not_confirmed_…`.

## Cost

Up to one read per group for each watched agent that has rotated.

## Replaced tests

`peer_brings_back_a_rotation_that_the_group_and_the_node_have_lost` asserted that the rotation was still lost after 1 s. It now asserts that while the peer is paused.

## Remaining

The restored hub signs the old tip until a peer with the pin or the owner connects. `rotation_that_only_a_partitioned_hub_was_shown_survives_its_restore`
is expected to fail.

In history A, a hub is cut off at time T and later restored to T. In B, an owner also shows it a rotation in between, and then stays offline. No frame
left the partition, so every hub's disk is equal in both. In A the hub must renew the notice of that offline agent, and in B it must not. Waiting would not
help: only the owner knows the difference, and it need never return. The command in B has not reported success, and the node repeats the rotation whenever it runs.

The same holds for any set of holders that is too small to confirm the rotation, if each is restored or away. The reachable hubs then are a quorum that has no trace of it.
