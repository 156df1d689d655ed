# 29.1 A revoked copy's block fails a restored node's mail

State: open

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

The secret was off the host. After `rotate --all --emergency --keep-secret`, a copy from the leaked backup blocked a sender. The
owner restored its data to before the rotation, and that sender's stored message failed as `blocked`.

## Cause

Since the fix of 22.1, a revoked list's blocks apply in memory. `merge_current_list` emits `AccessRuleChanged` for them, and the
inbox then fails waiting messages for good.

## Fix

None yet. Such a block could withhold mail without failing it.

## Tests

Expected to fail: `test_block_of_a_revoked_copy_fails_no_mail` in `tests/regressions/test_access_key_changes.py`.
