# 29.11 Former access lists fill the hub's quota, and later revocations reach no hub

State: open

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

A node had 88,000 rules and made two emergency rotations, or 30,000 and nine. A later block and a token's revocation succeeded,
and a directory's restore undid both.

## Cause

Since the fix of 22.1, each rotation copies all entries to a new list. A hub deletes none, and admits 262,144 per invitation.
Only the hub's log reports the refusal.

## Fix

None was attempted. A hub could evict an invitation's least recently read list, or a node could delete the rules of its former
lists. Either changes what a restored node can still learn from a former list.

## Tests

Expected to fail: `test_former_lists_leave_space_for_a_later_block` in `tests/regressions/test_access_key_changes.py`.

With a debug build on a busy machine, the restored node takes over 30 s to exchange its three lists and attach. The test
therefore waits up to 300 s for each start and rotation.

## Remaining

Once a node's rules and revoked tokens, multiplied by its emergency rotations plus one, exceed 262,144, its hubs store no new
block or revocation, and a restore of its whole directory undoes those.
