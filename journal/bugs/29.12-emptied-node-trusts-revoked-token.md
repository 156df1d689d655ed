# 29.12 An emptied node without its secret gives a revoked token all its rights

State: open

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

`secrets/` came from before a named token's revocation, and the secret was off the host. After `restore --empty`, with all hubs
reachable, that token lifted a block. The rule remained after `agent recover --all`.

## Cause

`advance_phase` counts the list as merged while the node has no access key, and clears the restore mark.

## Fix

None yet. The mark could remain until the node has a key and has read its list.

## Tests

Expected to fail: `test_revoked_token_lifts_no_block_at_an_emptied_node` in `tests/regressions/test_access_key_changes.py`.
