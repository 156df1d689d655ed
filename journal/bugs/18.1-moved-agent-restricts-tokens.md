# 18.1 One agent in `conflict` restricts all named tokens after a restore

State: fixed

## Found by

An independent model that tested the later fixes.

## Symptom

Another node had taken over one agent and moved it. After a restore of the first node from a current backup, a valid named
token still got `unavailable` for events after 45 s. The other agent was attached, and `/readyz` succeeded.

## Cause

From reading: since the fix of 13.5, `advance_phase` (`contacts/replication.rs`) retains the node's restore mark until it has
the access list of the moved agent's hub, for which it has no invitation. Since the fix of 13.8, that mark also restricts
events, task updates and cancellations.

## Fix

Any hub serves a list in pages on an unauthenticated link, within the lookup budget. Its id is a keyed hash and its entries are sealed. The node reads
it from the moved agent's group (`contacts/foreign_lists.rs`). Until then it is not ready, and `wait_reason` names the hub.

## Tests

`tests/regressions/test_restore_side_effects.py`: `test_valid_token_works_after_a_restore_with_an_agent_in_conflict`.

## Cost

Two frames. The wait lasts until that hub answers or leaves the federation.
