# 22.1 A leaked backup changes the owner's access rules after an emergency rotation

State: fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

After `rotate --all --emergency --keep-secret`, a copy that ran from an earlier backup lifted a block and added another. The
owner applied both at its next start. After `--replace-secret` it did so if its data was restored and its secret was off the
host.

## Cause

The access key is in the store, and changed only with the secret. Since the fix of 3.6, a hub returns the entries of every
invitation. A restored node trusted its stored key.

## Fix

That rotation starts a new generation of the key, which only the secret derives. The former lists and the access journal get
a `RevokedList` entry, and a `KeyGeneration` entry with a proof from the secret, which leads a restored or rebuilt node to
the current list. From a revoked list a node stores no rule. It applies the blocks in memory until it has the next key.

A single hub can have missed the revocation. So the node stores no rule from a hub until it has read
[a majority of the group](13.6-failover-block-lost.md), and any group that it has joined since its backup.

The key no longer follows a secret file that is outdated, damaged or another node's.

## Tests

`test_revoked_copy_changes_no_rule` and `test_hub_that_missed_the_rotation_returns_no_rule_of_a_copy` in
`tests/regressions/test_access_keys.py`.

## Cost

Each such rotation adds a list at the hubs. Both journals have new kinds of entries. A node that is restored to a revoked
key, with its secret off the host, regains the rules that allow a sender only when a command supplies the secret.
