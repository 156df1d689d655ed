# 28.5 A home hub with a wrong clock keeps agents that it cannot attach

State: partly fixed

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A home hub's clock stepped 10 minutes ahead. Its agents stayed `attaching` and got no mail until the correction, although five
hubs were healthy.

## Cause

The step restarts the hub, which becomes primary again. The cosigners reject its rounds, but `can_take_over` and `update_handover`
(`hub/src/views/roles.rs:153` and `:255`) ignore that.

## Fix

A hub whose clock is over `max_clock_skew` ahead of most reported clocks, and of at least two, behaves in views like one with a
full disk: it resigns, starts no failback, takes over no other group and is the last choice as a backup. The rejections of rounds
were not used, because a hub that has resigned would lose that evidence.

## Tests

`tests/regressions/test_resource_faults.py`: `test_home_hub_with_a_fast_clock_leaves_its_agents_to_the_backup`.
`test_home_hub_that_starts_with_a_slow_clock_leaves_its_agents_to_the_backup` is expected to fail.

## Cost

One pass over the peers' clocks in each step.

## Remaining

A hub whose clock is behind stays primary. Peers report their clocks only during a catch-up, so after a backward step of all
clocks every hub would consider itself behind, and none would take over. A fix needs periodic reports. That was not tried.
