# 29.1 A revoked copy's block fails a restored node's mail

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

The secret was off the host. After `rotate --all --emergency --keep-secret`, a copy from the leaked backup blocked a sender. The
owner restored its data to before the rotation, and that sender's stored message failed as `blocked`.

## Cause

Since the fix of 22.1, a revoked list's blocks apply in memory. `merge_current_list` emits `AccessRuleChanged` for them, and the
inbox then fails waiting messages for good.

## Fix

Only a stored rule fails a message. A block from an unverified or revoked list makes the sender's check pending, so the
message stays in the inbox. Such blocks last until a majority has returned a list that is not revoked. Discarding them at the
change of the key would offer the withheld messages before the new list is read.

## Tests

`test_block_of_a_revoked_copy_fails_no_mail` in `tests/regressions/test_access_key_changes.py`.

## Cost

Meanwhile a blocked sender's messages take space in the inbox, and it learns of the block later. Its cancellation of its own task
still takes effect.
