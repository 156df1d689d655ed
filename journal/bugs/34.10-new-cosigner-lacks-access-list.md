# 34.10 A new cosigner lacks the access list of a stopped node

State: fixed

## Found by

An independent model that tested the runbooks under faults.

## Symptom

While a node was stopped, the only cosigner of its hub was replaced. After a restore of the home hub and of the node's directory,
a blocked sender reached the handler.

## Cause

Only a node writes its list to a group (`hub/src/access_lists.rs`). A new cosigner's catch-up omits the lists, and `publish` does
not wait for them.

## Fix

The lists are records of the [quorum log](../access-state.md), which a new cosigner installs. Before that, the home hub forwarded its entries after each change
of its group, which left the case in which that hub was down.

## Tests

`test_new_cosigner_returns_the_access_list_of_a_stopped_node` in `tests/regressions/test_hub_removal.py`, and
`test_cosigners_replaced_without_the_home_hub_return_the_access_list` there.

## Cost

None beyond that of the log.
