# 3.7 A revoked token's open poll claims mail, and its late body sends

State: fixed

## Found by

An independent model that tested the node's API and access control.

## Symptom

Messages that the open poll claimed were withheld from its response, and failed as `outcome_unknown`. A request whose body arrived
5 s after the revocation still sent its message.

## Cause

The token was checked with the headers and after the reply. A withheld response left its claims in place.

## Fix

The token is checked again before the command. When a response is withheld, the claims that only it held return to their queues.

## Tests

`tests/regressions/test_revoked_access.py`: `test_open_poll_of_a_revoked_token_loses_no_message`,
`test_body_that_arrives_after_the_revocation_sends_nothing`.

## Cost

One more `stat` for a slow request.
