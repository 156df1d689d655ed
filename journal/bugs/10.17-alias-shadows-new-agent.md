# 10.17 A new agent can take an alias's name

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

Mail to the new agent's name went to the alias's remote agent.

## Cause

Adding an alias checked the agents' names, but creating an agent did not check the aliases.

## Fix

The creation of that name fails with `already_exists`. A check that requires that creation to succeed therefore
fails during its set-up.

## Tests

In `crates/sim/tests/scripted/identity`: `agent_cannot_take_the_name_of_an_alias`.

## Cost

One read per new agent.
