# 93.2 A hub's answers to a lookup abort the node

State: fixed

## Found by

A model's [review](../release-review.md).

## Symptom

A node looked up a moved agent by its old address. The old group answered `Unreachable`, and the new hub `Unknown`. The node's process aborted, and would again after each start while that message waited.
The node's own hub could forge both answers, and an acting primary that is also the new hub could give them.

## Cause

The lookup counted one hub that had yet to answer. Each of the old group's five cosigners then named the new hub, whose second `Unknown` made that count overflow.

## Fix

The count stops at zero. The cosigners' log has pinned the agent by then, so the lookup is repeated, and no message fails.

## Tests

`new_hub_that_denies_an_agent_only_delays_a_first_contact_by_its_old_address` in `crates/sim/tests/scripted/identity/evacuation_faults.rs`.
