# 42.1 A silent former cosigner makes a restored node use stale rules

State: fixed

## Found by

An independent model that tested the fixes of access lists, tasks and the MCP server.

## Symptom

A node had moved from a hub that was later removed. Its directory was restored while a cosigner of that hub was paused. A sender whose
`allow` had been removed reached the handler, and the message of a sender that had been allowed failed as `blocked`.

## Cause

Since the fix of 34.2, the node stores no rule for up to 10 s, even from its own group. `advance_phase` in `contacts/replication.rs`
admits messages after 3 s.

## Fix

The node admits no message while it awaits a former cosigner, at its start or after a change of its access key.

## Tests

`test_restored_node_applies_its_rules_while_it_awaits_a_former_cosigner` in `tests/regressions/test_fix_interactions.py`.

## Cost

A silent former cosigner delays all messages of a restored node by 10 s.
