# 18.1 One agent in `conflict` restricts all named tokens after a restore

State: open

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

Not attempted yet. Clearing the mark without that list would bring back 13.5. A fix must read the list from the hub's group, but a
hub serves it only on a link with an invitation. `/readyz` should also report the wait.

## Tests

Expected to fail. In `tests/regressions/test_restore_side_effects.py`:
`test_valid_token_works_after_a_restore_with_an_agent_in_conflict`.

## Cost

None so far.

## Remaining

If another node has moved one of a restored node's agents, named tokens cannot read events or update tasks of any agent until
the node joins that hub.
