# 13.7 Revoking a revived token again lets its sends go out

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

A restore revived a token, which sent a message. The operator revoked it again before the first contact with a hub, and the
message was delivered.

## Cause

Sends were canceled only for revocations that the store lacked, and all revocations had revision 0.

## Fix

A revocation's revision is its time. A hub's entry with another revision than the stored one cancels the sends too.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_repeated_revocation_cancels_only_the_sends_after_the_first`.

## Cost

None.
