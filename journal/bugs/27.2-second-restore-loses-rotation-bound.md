# 27.2 A second restore loses the bound on lost rotations

State: fixed

## Found by

An independent model that reviewed the fixes.

## Symptom

A node and its group were restored and forgot an agent, and the operator gave `--lost-rotations`. After another restore of the node alone,
creating that name again got a notice for its first key, which had been replaced.

## Cause

The fix of [4.4](4.4-group-restore-revives-revoked-key.md) kept the bound only in the node's store.

## Fix

The bound is also an entry of the access list, so `secrets/access.journal` and the group return it. Creations already wait for that list.

## Tests

`tests/regressions/test_group_restores.py`: `test_rotation_bound_survives_a_second_restore`.

## Cost

One more kind of entry. A thief of the list's key can raise the bound, at most to the command's limit, until that key is revoked.
