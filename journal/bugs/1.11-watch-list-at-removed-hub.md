# 1.11 A node keeps its watch list at a removed hub

State: fixed

## Found by

An independent model that tested key logs, revocation and moves.

## Symptom

A node retired one agent and moved the others. After the old hub was removed but kept running, the node missed every revocation.

## Cause

The lookup link stayed at any connected hub that had an agent. The broadcast does not reach a removed hub.

## Fix

Only a hub in the federation file can have the lookup link, whatever agents remain elsewhere.

## Tests

`crates/sim/tests/scripted/keys/missed_revocations.rs`: `agent_at_a_removed_hub_does_not_keep_the_watch_list_there`.

## Cost

A node whose only hub was removed offers nothing until it moves, even if that hub still runs.
