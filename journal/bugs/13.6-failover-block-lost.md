# 13.6 A block from a failover does not hold after a restore

State: partly fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

The home hub returned while the node was stopped, and so lacked the rule. The restored node delivered the blocked sender's mail
just before a cosigner returned the rule.

## Cause

The node waited only for the primary's access list.

## Fix

A node that knows of its restore joins every member of its groups, and waits for each one's list or failure, for at most 3 s.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_block_from_a_failover_survives_a_restore` (expected to fail in place).

## Cost

A silent member delays a restored node's first message by 3 s.

## Remaining

A sender that was blocked during a failover can get mail through until a member with that rule answers, after a rollback in
place or if no such member answers within 3 s.
