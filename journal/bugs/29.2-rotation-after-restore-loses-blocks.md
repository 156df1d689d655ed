# 29.2 An emergency rotation on a restored node loses the blocks since the backup

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

A directory was restored, and the operator ran `rotate --all --emergency`. A sender that was blocked after the backup reached
the handler. That happens with `--secret-file` if the directory precedes an earlier such rotation, and with `--replace-secret`
before the node's first link.

## Cause

`update_key` changes to a new, empty list before the node has merged the current one. A former list supplies only revoked
tokens, and the blocks in memory are discarded. `must_defer_key_change` covers neither a supplied secret nor a replaced one.

## Fix

A restored node stores the keys of its rotation as pending. It finishes reading its own list, then reads the latest announced one,
and only then changes to the new key. It withholds all messages meanwhile.

The first fix missed that the secret can be gone when the node learns of a later list. The node then discards the pending keys, and the
keyring's journal repeats the change with the next supplied secret.

## Tests

`test_block_survives_a_restore_between_two_emergency_rotations`, `test_block_survives_a_rotation_before_the_first_link` and
`test_block_survives_a_second_rotation_whose_secret_is_gone_before_the_first_link` in `tests/regressions/test_access_key_changes.py`.
The second test depends on a race, and failed in five of seven runs without the fix.

## Cost

After discarded keys, the node stays at a revoked list until a command supplies the secret again. The later list's rules apply only then.
