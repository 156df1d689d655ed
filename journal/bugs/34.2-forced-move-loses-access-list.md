# 34.2 A restored node's move from a removed hub lifts blocks and revives tokens

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

A hub and its node were lost. The hub was removed with `--abandon-agents`, and the node's directory was restored. After `move
--without-old-hub`, a blocked sender reached the handler and a revoked named token worked, although five running hubs had both
entries.

## Cause

`GroupReads::flush` (`node/src/contacts/group_reads.rs`) completes with a majority of any group, here the new one with an empty
list. The node asks the former cosigners for its key logs, but not for its list.

## Fix

None was attempted. A restored node could await the list from a majority of the group that `Cosigners::load_group` returns.

## Tests

Expected to fail: `test_forced_move_of_a_restored_node_retains_its_access_list` in `tests/regressions/test_hub_removal.py`.

## Remaining

A restored directory whose hub was removed loses its later blocks and token revocations if it moves to a group that shares no hub
with the former one.
