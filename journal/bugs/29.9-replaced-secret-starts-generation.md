# 29.9 The holder of a replaced secret lifts a restored node's blocks

State: partly fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

After `--replace-secret`, a copy with the old secret ran `rotate --all --emergency --keep-secret` before its first link, and
allowed a blocked sender. The owner restored a directory from before the replacement, put back the current secret and recovered.
The block was gone.

## Cause

The old secret proves the copy's `KeyGeneration` entry. So the restored node leaves the revoked list for the copy's, which has
no `RevokedList` entry, and stores its rules.

## Fix

The replacement adds a `RevokedSecret` entry with a proof that only the replaced secret derives. A node whose newest secret has
such an entry returns to that secret's first list, and revokes all its announced generations.

The entry is in the [quorum log](../access-state.md), so no hub that missed it answers for the group.

Release 0.2 wrote no such entry. So a node also adds one for each secret in its file that precedes the secrets of all its agents.

## Tests

`test_holder_of_a_replaced_secret_lifts_no_block` in `tests/regressions/test_access_key_changes.py`.
`test_holder_of_a_secret_that_was_replaced_before_the_upgrade_lifts_no_block` in `tests/regressions/test_upgraded_secrets.py`, which
needs a build of 0.2.

`replaced_secret_lifts_no_block_at_hubs_that_missed_the_replacement` in
`crates/sim/tests/scripted/access_lists.rs`.

## Remaining

A block can still be lifted in this way if 0.2 replaced the secret and the upgraded node has never had its secret file.

Nothing that the owner wrote shows that replacement, and only the old secret derives the proof.
