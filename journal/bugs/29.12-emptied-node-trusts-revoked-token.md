# 29.12 An emptied node without its secret gives a revoked token all its rights

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

`secrets/` came from before a named token's revocation, and the secret was off the host. After `restore --empty`, with all hubs
reachable, that token lifted a block. The rule remained after `agent recover --all`.

## Cause

`advance_phase` counts the list as merged while the node has no access key, and clears the restore mark.

## Fix

The restore mark remains until a majority has returned the list of the node's key, so named tokens get `unavailable` until then.
A restored node also withholds all messages between a change of its key and that read.

Once it has reached a hub, an emptied node without a key also refuses the default token's changes of contacts and rules. It has no agent
that other calls could affect.

Until a log has returned its list, any node that knows of its restore accepts only blocks among the rules. What else a replaced default token can do meanwhile is [3.6](3.6-restore-revives-access.md).

## Tests

`test_revoked_token_lifts_no_block_at_an_emptied_node` and `test_replaced_default_token_changes_no_rule_at_an_emptied_node` in
`tests/regressions/test_access_key_changes.py`.

`test_replaced_default_token_changes_no_rule_at_an_emptied_node_without_hubs` in
`tests/regressions/test_access_list_faults.py`.

## Cost

The operator of such a node must run `agent recover --all --secret-file` before changing a contact or a rule.
