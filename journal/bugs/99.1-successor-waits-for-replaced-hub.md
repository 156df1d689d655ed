# 99.1 A hub's successor waits for the hub that it replaces

State: fixed

## Found by

[A walk through the runbooks](../release-walkthrough.md).

## Symptom

With four hubs, and the replaced one stopped as after the loss or theft of its key, the successor stayed `recovering` and no agent moved.
`publish --abandon-agents` then published half of the removal, and waited for the successor's group, which could not catch up.

## Cause

`replace-hub` made the replaced hub a cosigner of its successor, and a hub's first start needs all its cosigners. That always happened with up to five hubs.
The existing tests had more hubs, and kept the replaced one running.

## Fix

The choice of cosigners skips replaced hubs.

## Tests

`test_successor_takes_the_agents_of_a_hub_that_no_longer_runs` in `tests/regressions/test_federation_changes.py`.

## Cost

None. The successor has from the start the cosigners that it would have had after the removal.
