# 1.12 A restored hub delivers before it has merged the broadcast

State: partly fixed

## Found by

The documents stated it as a limit, and an independent model reproduced it.

## Symptom

A restored hub that reached only three cosigners, which had missed an emergency rotation, delivered mail under the revoked key.

## Cause

The hub stopped waiting for its neighbors once they were unreachable, or after 5 s.

## Fix

While its restore mark is set, the hub also needs two thirds of its neighbors, or a majority of the federation. The mark survives
restarts. The wait ends after `notice_ttl` at the latest, when the notices of the revoked keys have expired. Requiring every
neighbor would let one dead hub stop each restore.

## Tests

`crates/sim/tests/scripted/keys/missed_revocations.rs`: `restored_hub_in_a_minority_delivers_nothing_even_after_a_restart`;
expected to fail: `hub_that_is_rolled_back_in_place_in_a_minority_delivers_nothing`.

## Cost

A restored hub in a minority delivers nothing.

## Remaining

A recipient that has not seen a rotation can still get mail under the revoked key, until its notice expires, if its hub lost the
rotation and every hub that it merges has missed it too: after a rollback in place during a partition, or after a restore at which
two thirds of the neighbors lack it. The first case has the same disk and the same reachable peers as a hub that crashed before
the rotation, which must keep delivering.
