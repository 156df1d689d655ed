# 28.4 With slow syncs, each acting primary resigns before it delivers

State: fixed

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

With syncs of 4 s at all hubs and the home hub killed, nothing was offered for 400 s in two runs. The primary changed about every
40 s. Without the kill a message took 20 to 32 s, and with syncs of 3 s and the kill up to 75 s.

## Cause

A counter needs a local and a remote sync, and each can wait for an earlier one. That exceeded the fixed `STALL_TIMEOUT` of 8 s
(`hub/src/views/rollback_guard.rs`). An acting primary then resigned, and so did its successor. The home hub is exempt.

## Fix

While the links to a majority of its group work, a hub waits 24 s for its counter, which is the failure detector's longest timeout for a busy member.
Without such a majority it still resigns after 8 s.

## Tests

In `crates/sim/tests/scripted/views.rs`: `acting_primary_with_slow_syncs_delivers_without_resigning`. Without the fix, five of its eight messages with syncs of 5 and 6 s
were not offered within 400 s. With it, each takes 40 to 75 s. `failover_completes_with_slow_syncs` and `test_failover_with_slow_syncs_delivers_a_message`
in `tests/regressions/test_resource_faults.py` use syncs of 4 s.

## Cost

An acting primary whose own group has a majority of reachable hubs with stalled disks resigns 16 s later. Syncs of over 6 s were not tested, and can exceed
both this timeout and that of a vote.

## Failed attempts and wrong guesses

The first attempt made the timeout twice the duration of the previous counter, and sent further counters to lower it again. A hub's first slow counter still counted as a stall.
It was withdrawn because the test on real processes passed with and without it. Syncs of 4 s are at the limit: in the simulator they cause view changes, but mail still arrives.
