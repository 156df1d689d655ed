# 27.1 A rebuilt node waits for a stopped hub that its agents have left

State: fixed

## Found by

An independent model that reviewed the fixes.

## Symptom

All agents had moved, and their former hub was stopped but still in the federation. A node that was rebuilt from its secret
attached them, but never became ready, and named tokens got `unavailable`.

## Cause

The access list names every hub that the node has ever joined. Since the fix of [18.1](18.1-moved-agent-restricts-tokens.md), a
restored node waited for the list of each one for which it has no invitation, and accepted the failure of cosigners only.

## Fix

The failure of that hub counts too, once the node has all its agents and their whole logs, and none ends there
(`contacts/foreign_lists.rs`). A node writes its whole list to the hub that it moves to, so the former hub has nothing more.
A stored log alone would not do, since a restore can have erased the move to that hub.

## Tests

`tests/regressions/test_restore_side_effects.py`: `test_rebuilt_node_does_not_wait_for_a_hub_that_its_agents_have_left`.

## Cost

None.
