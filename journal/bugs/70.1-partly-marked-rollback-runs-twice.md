# 70.1 A majority that is partly restored and partly rolled back in place hides a node's rollback

State: open

## Found by

An independent model that compared the simulator's exemptions with those of 0.3.

## Symptom

Two cosigners of six hubs were down while a handler ran. Then every process stopped. The primary and the node were rolled back in place, and the backup and two other
cosigners were restored with `hub restore`. The agent attached without a recovery, and the handler ran again. Release 0.3 recovers, in two runs of two on processes.

The limit of bug 4.9 covers only a majority that is rolled back in place.

## Cause

Three members know of their restore, which is no majority, so the new view takes the highest of the six positions. None has the claim. Release 0.3 trusted no log once
the primary or the backup knew of a restore and the other had restarted.

## Fix

None that keeps the promise about three restored hubs. In a second history no handler runs, the same three hubs are restored, and the primary and the node only crash.
Every process starts with the same bytes, and the waiting message must be processed. The group can do that, or notice the first history, but not both.

## Tests

Expected to fail, in `crates/sim/tests/scripted/quorum_log.rs`: `rollback_of_the_home_hub_and_restore_of_three_followers_is_detected`.
The checker does not tell a restore from a rollback in place, so its exemption for bug 4.9 covers this history too.

## Remaining

A handler can run twice if its node is restored together with a majority of its group, fewer than a majority know of their restore, and no running node returns a later counter. One hub that is rolled back in place can suffice.
