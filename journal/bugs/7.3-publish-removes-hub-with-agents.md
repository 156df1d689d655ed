# 7.3 `publish` removes a hub that has agents

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

With one cosigner partitioned, `federation publish` removed a running hub that had agents, without `--abandon-agents`.

## Cause

One member's report of no agents sufficed, and that cosigner had missed the hub's first agent.

## Fix

A home hub that reports agents always prevents the removal. Otherwise it takes `r` cosigners that report none, or the home hub
with no cosigner that disagrees.

## Tests

In `tests/regressions/test_federation_changes.py`: `test_partitioned_cosigner_does_not_permit_the_removal_of_a_hub_with_agents`.

## Cost

Removing a dead hub while fewer than `r` of its cosigners answer takes `--abandon-agents`, even if it has no agents.
