# 8.1 Other hubs' standby links are listed as invitations that were not issued here

State: fixed

## Found by

An independent model that reviewed the console.

## Symptom

A new federation showed "Not issued here", which the runbook for a stolen hub key says to revoke.

## Cause

The list counted every node link, also those that joined with another hub's ticket.

## Fix

It counts only the links whose invitation this hub issued.

## Tests

`tests/regressions/test_revoked_access.py`: `test_list_has_no_foreign_invitation_and_each_revocation_after_a_restore`.

## Cost

None.
