# 1.9 A node that is restored without its home hub creates a second identity for a later agent

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

The node reported `ready` without the agents that were newer than its backup. After `move --all`, `agent create` made a
second identifier for such a name, with the first one's revoked key. Calls that named such an agent got `not_found`, which
stopped workers and gateways for good (the node's part of bug 5.9).

## Cause

Only the home hub listed a secret's agents. So that a dead hub would block nothing, discovery counted as complete with an
acting primary, and for a former hub that was unreachable.

## Fix

Every member indexes the registrations of all its groups, and answers the lookup frame `ListRegistrations` once it has caught
up. Without an answer from the home hub, the node merges the lists of `r` cosigners. Nothing else completes discovery. Until
then the node is not ready, creates no agent, and answers `unavailable` for an unknown agent.

## Tests

In `crates/sim/tests/scripted/identity`: `move_of_all_from_a_dead_hub_includes_later_agents` and
`unknown_name_is_unavailable_until_the_hubs_have_listed_the_agents`.

A send to a name that is not discovered yet gets `unavailable` too: `test_send_to_an_undiscovered_name_is_unavailable` in
`tests/regressions/test_restored_nodes.py`.

## Cost

One index row per agent at each cosigner, which a migration builds. Two new frames. Whoever knows an owner tag can list its
identifiers and encrypted names without an invitation, within the lookup limits. A node creates no agent while a former hub
and too many of its cosigners are down, until that hub is removed.
