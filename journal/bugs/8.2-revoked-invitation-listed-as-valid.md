# 8.2 After a directory's restore, a revoked invitation is listed as valid

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

The hub refused the invitation, and `hub invitations` showed no revocation.

## Cause

The list read only the files in `secrets/`, and cosigners return revocations to the store.

## Fix

The list adds the running hub's revocations, and writes them to the files.

## Tests

`tests/regressions/test_revoked_access.py`: `test_list_has_no_foreign_invitation_and_each_revocation_after_a_restore`.

## Cost

`revoked_at` is then the time of that listing.
