# 28.5 A home hub with a wrong clock keeps agents that it cannot attach

State: fixed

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

So does a hub whose clock is that far behind most of all clocks, its own included. Only the reports that were ahead on their arrival count, since after a backward step of all
clocks the earlier ones appear to be ahead too. Counting the hub's own clock keeps three correct hubs of six from yielding to three fast ones.

## Tests

In `tests/regressions/test_resource_faults.py`: `test_home_hub_with_a_fast_clock_…` and `test_home_hub_that_starts_with_a_slow_clock_…`.
In `crates/sim/tests/scripted/views.rs`: `home_hub_whose_clock_steps_back_…` and `backward_step_of_all_clocks_…`.

## Cost

One pass over the peers' clocks in each step. A running hub notices a backward step only once its background pulls have reached most peers. Each group pulls about every 20 s.

## Failed attempts and wrong guesses

A slow clock was first thought to need a new periodic report. The summaries of the background pulls already are one.
