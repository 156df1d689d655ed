# 29.5 The upgrade applies the rules of a copy that 0.2 revoked

State: partly fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

Under 0.2, the owner ran `rotate --all --emergency --keep-secret`, and a copy with another invitation allowed a blocked sender.
That had no effect until the upgrade, which lifted the block.

## Cause

0.3 returns the entries of every invitation, and the node retains the access key that had leaked.

## Fix

A migration marks the stored access key if one of the node's logs has an emergency rotation (`contacts/migrations/inherited_key.rs`). The node
treats that key's list as revoked unless it knows of a restore or a recovery, since its store and journal then have all its own rules.
Once an agent has attached, it starts the generation that 0.2 omitted. Doing so with the secret off the host caused
[42.2](42.2-upgraded-node-ignores-own-rules.md), and was undone.

A hub that hid the format 2 entries of other invitations was rejected: a node that is rebuilt during the upgrade would lose its blocks.

## Tests

`test_copy_that_was_revoked_before_the_upgrade_lifts_no_block` in `tests/regressions/test_upgraded_secrets.py`, which needs a build of 0.2.
`key_from_before_an_emergency_rotation_of_format_2_lifts_no_block` in `crates/sim/tests/scripted/access_lists.rs`.

Expected to fail: `node_that_is_rebuilt_during_the_upgrade_ignores_a_revoked_copy` in
`crates/sim/tests/scripted/access_lists.rs`.

## Cost

Until the key has changed, the copy's blocks withhold messages, and a rollback in place that causes no recovery regains no rule from the hubs.

## Remaining

Such a copy's rules still apply if the owner's node has its secret off the host, or is restored, rebuilt or recovers an agent before it has changed that key.

That node needs the later rules of the list, and the copy's entries have the same key as the owner's.
