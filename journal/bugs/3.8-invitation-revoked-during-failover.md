# 3.8 An invitation that is revoked while its hub is down keeps working

State: fixed

## Found by

An independent model that tested the node's API and access control.

## Symptom

`hub revoke` succeeded, and the node kept sending through the backup hub.

## Cause

Only the home hub's process gave revocations to its cosigners.

## Fix

The command signs the revocation with the hub's key and gives it to each cosigner, also while the hub runs, so that a crash or a
partition right afterwards loses nothing. Cosigners pass it to each other on every new link until the hub's policy includes it. A
failure to write the local record no longer keeps the hubs from being told.

## Tests

`tests/regressions/test_revoked_access.py`: `test_cosigners_refuse_an_invitation_that_is_revoked_while_its_hub_is_down`.

## Cost

Two frames and a table. The command waits for unreachable cosigners.

## Upgrade step

`hub revoke` now exits with an error if the hub is stopped and the cosigners that it cannot reach are a majority of the group. The
revocation is still recorded.
