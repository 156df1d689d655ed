# 28.5 A home hub with a wrong clock keeps agents that it cannot attach

State: open

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A home hub's clock stepped 10 minutes ahead. Its agents stayed `attaching` and got no mail until the correction, although five
hubs were healthy.

## Cause

The step restarts the hub, which becomes primary again. The cosigners reject its rounds, but `can_take_over` and `update_handover`
(`hub/src/views/roles.rs:153` and `:255`) ignore that.

## Fix

None was attempted. Resign, and start no failback, while a majority rejects the hub's clock.

## Tests

`tests/regressions/test_resource_faults.py`: `test_home_hub_with_a_fast_clock_leaves_its_agents_to_the_backup` (expected to fail).

## Cost

None.

## Remaining

A home hub with a wrong clock keeps agents that it cannot attach.
