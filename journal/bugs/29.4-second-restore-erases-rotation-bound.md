# 29.4 A second restore erases the bound on lost rotations, and revives a revoked key

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

After a restore of a group and a node, the operator gave `--lost-rotations 4`. The node alone was restored again. Creating a
forgotten agent's name then got a notice for its revoked first key.

## Cause

`ROTATION_BOUNDS` is only in the store, and another agent's attach clears `UNCHECKED_RESTORE`.

## Fix

The same bug as 27.2, whose fix records the bound in the access journal and the access list.

## Tests

`test_forgotten_agent_gets_no_notice_for_a_revoked_key` in `tests/regressions/test_access_key_changes.py`.
