# 29.3 A restored node applies a replaced secret's generation to its successor

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

The operator ran `--keep-secret`, backed up the directory, ran `--replace-secret` and blocked a sender. After a restore and
`agent recover --all`, that sender reached the handler.

## Cause

`derive_keys` combines the restored journal's `access_generation` with the newest secret. That list never existed, and the node
revokes the real one.

## Fix

`derive_keys` ignores the journal's generation if an announcement proves that it belongs to an earlier secret.

## Tests

`test_block_survives_a_restore_to_before_a_replaced_secret` in `tests/regressions/test_access_key_changes.py`.
