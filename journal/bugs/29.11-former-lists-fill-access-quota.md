# 29.11 Former access lists fill the hub's quota, and later revocations reach no hub

State: partly fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

A node had 88,000 rules and made two emergency rotations, or 30,000 and nine. A later block and a token's revocation succeeded,
and a directory's restore undid both.

## Cause

Since the fix of 22.1, each rotation copies all entries to a new list. A hub deletes none, and admits 262,144 per invitation.
Only the hub's log reports the refusal.

## Fix

On each link to a primary, the node writes its current list, and then deletes all but the latest 2,048 rules from each former list. An
entry without ciphertext is a deletion. Revoked tokens and the entries that lead to the current list stay, so a restored node
still gets all rules from that list.

Since the lists are in the [quorum log](../access-state.md), the quota is 64 MiB of actual entries. A refused change is no longer silent: its command says that it is only local, and the hub raises `limit_reached`.

## Tests

`test_former_lists_leave_space_for_a_later_block` in `tests/regressions/test_access_key_changes.py`.
`deletion_spares_a_later_revision` in `crates/hub/src/access_pages.rs`.

Expected to fail with ten rotations: `test_revoked_tokens_of_former_lists_leave_space_for_a_later_block` in
`tests/regressions/test_access_list_faults.py`. It runs only with `TEST_ACCESS_QUOTA=1`, so not in CI. It takes a minute with a release
build. On an overloaded machine a debug node stalled for 41 s in it, and the rotation failed.

## Cost

A node that is restored to a revoked key, with its secret off the host, withholds only the messages that its own and those 2,048 rules block.

## Remaining

After about 80 emergency rotations with 100,000 rules, or fewer with thousands of revoked tokens, a node's hubs refuse new blocks and revocations until it gets a new invitation.

Each former list keeps those rules and every revoked token.
