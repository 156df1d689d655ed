# 4.6 Hubs with an old federation file sign an old tip

State: partly fixed

## Found by

An independent model that reproduced the documented limits.

## Symptom

Two of five hubs were restored with the file from before a removal, reached only two hubs that had missed it, and signed an old tip.

## Cause

With four cosigners, `r` is 2, and the other two are a threshold of the next version.

## Fix

A restored cosigner pulls from at least `min(t, m - 1)` others, of which one has the next version. The alternative, a change that waits for `t`
of the old cosigners, would make two dead hubs of five irremovable.

If `m` is even, `r` cosigners are a threshold of a version with one hub less. So a restored home hub and `r` restored cosigners are a group restore,
and a restored cosigner needs `t` intact members. A home hub stays `Restored`, across restarts, until its version is confirmed.

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `hubs_with_an_old_federation_file_wait_…`.

Also `majority_with_an_old_federation_file_…`, and the expected failure `rotation_under_a_version_that_the_home_hub_missed_…`.

## Cost

Among five hubs, a restored one waits for all other cosigners, unless the home hub is intact ([15.3](15.3-single-restore-stops-five-hubs.md)).

A restore of two of three hubs, or three of five, is a group restore for those hubs too. Among three hubs, a restored cosigner waits for the home hub.

## Failed attempts and wrong guesses

The new rule first also applied after a peer had supplied a later version of the group. The three tests in `former_cosigners.rs` then got no attach.

## Replaced tests

The simulator's `NoFalseAlert` accepted a group restore's alert only after overlapping restores of `t` cosigners, and so failed seed 864. It now also
accepts it after those of the home hub and `r` cosigners. No other check excuses more.

## Remaining

Among five hubs, the revoked key gets a notice if only two cosigners stored a removal and the rotation, one is restored and the other is away.
The four reachable hubs then have the state of [15.3](15.3-single-restore-stops-five-hubs.md), which must be served. Confirming such a rotation only with the
former threshold might help, and was not attempted.

By reading, the same can happen if restored hubs have lost two changes of a group, and a peer supplies only the first.
