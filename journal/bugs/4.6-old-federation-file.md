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

The home hub may have missed the change altogether. Until a cosigner reports that it has signed that version as settled, a node therefore takes an event for
stored only at a threshold of the previous cosigners too, or at all that remain of them (`node/src/identity/cosigners.rs`).

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `hubs_with_an_old_federation_file_wait_…`.

Also `majority_with_an_old_federation_file_…`, and both tests `rotation_under_a_version_that_the_home_hub_…`.

## Cost

Among five hubs, a restored one waits for all other cosigners, unless the home hub is intact ([15.3](15.3-single-restore-stops-five-hubs.md)).

A restore of two of three hubs, or three of five, is a group restore for those hubs too. Among three hubs, a restored cosigner waits for the home hub.

After a change of its group during the home hub's absence, an emergency rotation or a move can need one more cosigner. `SubmissionResult` has a new field.

## Failed attempts and wrong guesses

The node first asked each current cosigner only once, and so never learned that the home hub had settled the change. `move_completes_once_an_unreachable_cosigner_is_replaced` failed.

The previous threshold was first required for signing too, which caused [40.2](40.2-restarted-node-signs-no-rotation.md).

The new rule first also applied after a peer had supplied a later version of the group. The three tests in `former_cosigners.rs` then got no attach.

## Replaced tests

The simulator's `NoFalseAlert` accepted a group restore's alert only after overlapping restores of `t` cosigners, and so failed seed 864. It now also
accepts it after those of the home hub and `r` cosigners. No other check excuses more.

## Remaining

A revoked key gets a notice if the home hub and two of four cosigners miss two changes of the group, a third cosigner is restored, and the fourth is away
(`rotation_survives_one_restore_after_a_change_that_skipped_the_group_checks`, expected to fail). Each quorum above covers only one change. There was no time for an attempt.

That case needs `--skip-group-checks`: `federation publish` refuses the second change (`second_change_needs_a_majority_of_the_group_after_the_first`).
By reading, that majority includes the home hub or `t` of the original cosigners, so the default checks should suffice. A test of restores after two permitted changes was not finished.

A rotation whose command has timed out can still be lost with its holders, as in [4.8](4.8-shown-rotation-lost.md)
(`unconfirmed_rotation_with_two_holders_survives_one_restore`, expected to fail).
