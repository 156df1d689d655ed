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

A rollback in place sets no mark. So each new bulletin advances the hub's rollback counter, and a low or unchecked counter counts as the mark.

## Tests

`crates/sim/tests/scripted/keys/missed_revocations.rs`: `restored_hub_in_a_minority_delivers_nothing_even_after_a_restart` and
`hub_that_is_rolled_back_in_place_in_a_minority_delivers_nothing`.
`hub_whose_minority_has_missed_its_rollback_counter_delivers_nothing` is expected to fail.

## Cost

A restored hub in a minority delivers nothing. While rotations arrive, an otherwise idle hub replicates up to one counter a second.

## Failed attempts and wrong guesses

Waiting after every start fixed the rollback too, but failed `hub_stops_waiting_for_neighbors_that_never_answer`: a hub that has only crashed must deliver.

The rollback in place was first taken for a case without a fix. The hub's own disk equals that after a crash, but its group's counters need not.

## Remaining

A recipient that has not seen a rotation can still get mail under the revoked key, until its notice expires, if its hub lost the
rotation and every hub that it merges has missed it too. That takes a restore at which two thirds of the neighbors lack it, or a rollback in place
during a partition before any counter that covers the rotation has reached the hubs on its side.

In history A, the rotation's holders are cut off before its bulletin leaves them, and the hub then crashes, or is restored, at time T. In B, the hub alone gets the bulletin after T, before the same
partition, and returns to T. Its disk and all frames that it gets are equal. In A it must deliver, since it and the hubs that it reaches cannot know of any rotation, and in B it must not.
Waiting in both would stop all mail for up to `notice_ttl` after each restore while one neighbor is dead, and after each crash in a partition.
