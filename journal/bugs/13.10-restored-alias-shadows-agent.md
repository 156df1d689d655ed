# 13.10 A restored alias shadows a regained agent

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

A backup had the alias `billing`, which was later replaced by an agent. After the restore, mail to that agent went to the
alias's remote agent.

## Cause

The fix of 10.17 checked the aliases only when an agent is created.

## Fix

Regaining an agent of a valid secret removes the alias with its name, and logs that. Until a hub has listed the agent, the alias
applies like any other that a restore has returned.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_restored_alias_shadows_no_regained_agent`.

## Cost

One read per regained agent.
