# 34.10 A new cosigner lacks the access list of a stopped node

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

While a node was stopped, the only cosigner of its hub was replaced. After a restore of the home hub and of the node's directory,
a blocked sender reached the handler.

## Cause

Only a node writes its list to a group (`hub/src/access_lists.rs`). A new cosigner's catch-up omits the lists, and `publish` does
not wait for them.

## Fix

None was attempted. A catch-up could include them, which needs each list's group.

## Tests

Expected to fail: `test_new_cosigner_returns_the_access_list_of_a_stopped_node` in `tests/regressions/test_hub_removal.py`.

## Remaining

If all cosigners are replaced while a node is stopped, restoring its home hub and its directory lifts the blocks since the
backups.
