# 54.4 Creating an agent under a retired name succeeds

State: fixed

## Found by

An independent model that wrote applications.

## Symptom

The call returned the retired identity, whose sends all fail.

## Cause

The creation is idempotent, and any final state ended its wait.

## Fix

A retired or duplicitous name is refused with `invalid_state`, also if the node learns the state during the call. `GET /v1/agents/{name}` still shows the agent.

## Tests

`name_of_a_retired_agent_is_refused_also_after_a_restore` in `crates/sim/tests/scripted/identity/commands.rs`.

## Cost

The libraries' `open_agent` fails for such an agent.
