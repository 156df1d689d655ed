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

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `hubs_with_an_old_federation_file_wait_…`.

## Cost

Among five hubs, a restored one waits for all other cosigners, unless the home hub is intact ([15.3](15.3-single-restore-stops-five-hubs.md)).

## Remaining

If two of three hubs return with the old file while the removed third still runs on it, they sign old tips. All three then have the state of a
history without the change, in which one cosigner is intact. An undetected rollback in place equals a crash in the same way.

Among five hubs, a rotation that only two cosigners stored can be missed if the home hub and the other two cosigners have all missed a removal,
one of its holders is restored with the old file, and the other is away ([15.3](15.3-single-restore-stops-five-hubs.md)). A restored home hub also counts as intact
if it restarts after its catch-up. Both follow from reading.
