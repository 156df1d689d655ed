# 34.2 A restored node's move from a removed hub lifts blocks and revives tokens

State: fixed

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

A restored node reads its list from the last cosigners of each removed hub for which it has an invitation. Its named tokens wait, and
it stores no rule, until each of them has answered or failed. It awaits no majority, since that may never return.

Any node also reads those cosigners until all have answered, and only then [marks its list in the new group's log as complete](../access-state.md). That covers a
rollback in place, and cosigners that return after any number of the node's restarts. Until one answers, nothing shows the node the later changes.

## Tests

`test_forced_move_of_a_restored_node_retains_its_access_list` in `tests/regressions/test_hub_removal.py`.

`test_forced_move_after_a_rollback_in_place_retains_the_access_list` in
`tests/regressions/test_access_list_faults.py`.

## Cost

A silent former cosigner delays a restored node's named tokens by 10 s.
