# 42.2 An upgraded node without its secret ignores its own rules after a restore

State: fixed

## Found by

An independent model that tested the fixes of access lists, tasks and the MCP server.

## Symptom

A node of 0.2 had rotated one agent in an emergency, and its secret was off the host. After the upgrade and a backup, the operator
removed or added an `allow`. A rollback in place undid that. So did a restore of the directory, if `agent create --secret-file` had
followed the backup. The agent was attached, and the node was ready.

## Cause

Since the fix of 29.5, such a node distrusts its list unless it knows of a restore. It also changes its key at the first supplied secret
without rotating an agent, so a restored node serves with a revoked list instead of waiting in `needs_secret`.

## Fix

A node without a stored secret deletes the migration's mark, and trusts its list.

## Tests

`test_upgraded_node_without_its_secret_regains_its_rules` in `tests/regressions/test_fix_interactions.py`. It needs a build of 0.2.

## Cost

[29.5](29.5-upgrade-applies-revoked-copys-rules.md) is open again for such a node.
