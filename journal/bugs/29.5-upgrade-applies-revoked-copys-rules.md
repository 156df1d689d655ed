# 29.5 The upgrade applies the rules of a copy that 0.2 revoked

State: open

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

Under 0.2, the owner ran `rotate --all --emergency --keep-secret`, and a copy with another invitation allowed a blocked sender.
That had no effect until the upgrade, which lifted the block.

## Cause

0.3 returns the entries of every invitation, and the node retains the access key that had leaked.

## Fix

None was attempted. A node that migrates from store format 2 could start a new generation, and store no rule from the earlier list
unless it was restored. That needs the secret, which may be off the host.

## Tests

Expected to fail: `test_copy_that_was_revoked_before_the_upgrade_lifts_no_block` in
`tests/regressions/test_upgraded_secrets.py`. It needs a build of the earlier release.

## Remaining

If a leaked backup with another invitation changed access rules under 0.2, those rules apply at the owner's node from its upgrade
on, even though 0.2 had revoked that backup's keys.
