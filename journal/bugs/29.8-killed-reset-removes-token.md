# 29.8 After a killed `token --reset`, the node does not start

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

The command was killed between its two renames. `api.token` was missing, and `node run` exited.

## Cause

`reset_default_token` renames the old file away before it renames the new one.

## Fix

`node run` creates a missing default token. A hard link as the marker was rejected: a running node could see it before the
rename, and replace the token that the command prints.

## Tests

`test_node_starts_after_a_killed_reset` in `tests/regressions/test_access_key_changes.py`.
