# 39.4 An emptied node does not regain a frozen agent after its hub's restore

State: open

## Found by

An independent model that reviewed the documents.

## Symptom

An agent's log was forked, and its node and home hub were restored with `--empty`. The hub still answered `duplicitous`, but the node answered
`not_found` for the agent. A restored node must regain all agents, and it does if the hub was not restored.

## Cause

Evidence freezes an agent's entry. A hub that catches up builds the entry from the evidence, and `apply_own_record` in
`crates/hub/src/witness/replica/records.rs` then ignores the record with the registration. So the hub does not list the agent to its node.

## Fix

No fix was tried. It needs members to exchange a frozen entry's registration with its proof, and to include it in the entry's fingerprint.
The two branches can have different owner tags, so an entry must hold one registration for each.

## Tests

Expected to fail, in `tests/regressions/test_documented_limits.py`: `test_emptied_node_regains_a_frozen_agent`.
The simulator exempts a missing frozen agent, in `crates/sim/src/random/healing.rs`.

## Cost

None.

## Remaining

A restored node does not regain a frozen agent if the backups of both the node and its home hub lack that agent. The identity stays frozen.
