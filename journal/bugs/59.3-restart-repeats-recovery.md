# 59.3 A restart repeats the recovery of an agent that awaits a bound on its lost rotations

State: fixed

## Found by

The simulator, with seed 2000000104246 at `caeffa21`.

## Symptom

A node and most of its group were restored, so an agent waits for `agent recover --lost-rotations`. Each restart of the node then raises `restored` again, and signs another recovery.

## Cause

`handle_owner_proof_request` recovers an agent that has not attached since a known restore, unless it has recovered since the process started. No row says that an earlier process did.

## Fix

The agent's row in `RESTORED_LOGS` stores whether it has recovered, and the next restore mark clears that. A migration gives older rows the value false.

## Tests

`restart_repeats_no_recovery_of_an_agent_that_awaits_a_bound` in `crates/sim/tests/scripted/identity/group_restores.rs`.
