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

Any other start does the same for at most 1.5 s, unless a cosigner serves the node.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_block_from_a_failover_survives_a_restore` (expected to fail with slow cosigners).

## Cost

Each start dials all members. A silent one delays the first message by 1.5 s, or by 3 s after a known restore.

## Failed attempts and wrong guesses

A wait of 3 s at every start failed two simulator tests, one of which bounds a restart during a failover by 2 s.

## Remaining

A sender that was blocked during a failover can get mail through to a restored node if no member with that rule answers within that wait.
