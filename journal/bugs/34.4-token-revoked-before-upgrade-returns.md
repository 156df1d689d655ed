# 34.4 A token that 0.1 revoked works again after a directory's restore

State: partly fixed

## Found by

An independent model that tested the runbooks under faults.

## Symptom

0.1 revoked a named token. After the upgrade, a directory from before the revocation was restored, and the token worked.

## Cause

0.1 only deleted the token's file, so the access list has no entry for it.

## Fix

After a migration from store format 1, the node adds an inventory of its named tokens to the list (`contacts/migrations/token_inventory.rs`). It
revokes each token that a later inventory has and the first lacks. A token of 0.3 has a `version` in its file, and is in no inventory.

## Tests

`test_token_that_was_revoked_before_the_upgrade_stays_revoked` in `tests/regressions/test_runbook_faults.py`. It needs a build of 0.1.

## Cost

If an older copy of a node's directory is upgraded first, the named tokens that 0.1 created after that copy are revoked, with a `restored` alert.

## Remaining

A default token that 0.1 replaced works again if a directory from before that is restored, and so does a revoked named token if the node had not been upgraded before the restore.

No fix of the first case was attempted: `api.token` has no field that would tell an old token from one that the operator has just
created. In the second, 0.1 recorded the revocation nowhere but in the lost directory.

`test_token_that_0_1_revoked_stays_revoked_without_an_inventory` in the same file shows both cases, and is expected to fail.
