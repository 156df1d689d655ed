# 29.8 After a killed `token --reset`, the node does not start

State: open

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

The command was killed between its two renames. `api.token` was missing, and `node run` exited.

## Cause

`reset_default_token` renames the old file away before it renames the new one.

## Fix

None yet. A hard link could mark the old token, so that one rename replaces it.

## Tests

Expected to fail: `test_node_starts_after_a_killed_reset` in `tests/regressions/test_access_key_changes.py`.
