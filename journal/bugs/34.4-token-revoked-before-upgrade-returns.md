# 34.4 A token that 0.1 revoked works again after a directory's restore

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

0.1 revoked a named token. After the upgrade, a directory from before the revocation was restored, and the token worked.

## Cause

0.1 only deleted the token's file, so the access list has no entry for it.

## Fix

None was attempted. The migration from store format 1 could add the digests of the valid tokens to the list, and a second
migration could revoke the others.

## Tests

Expected to fail: `test_token_that_was_revoked_before_the_upgrade_stays_revoked` in `tests/regressions/test_runbook_faults.py`. It
needs a build of the earlier release.

## Remaining

A token that 0.1 revoked works again if a directory from before that revocation is restored, also after the upgrade.
