# 28.4 With slow syncs, each acting primary resigns before it delivers

State: open

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

With syncs of 4 s at all hubs and the home hub killed, nothing was offered for 400 s in two runs. The primary changed about every
40 s. Without the kill a message took 20 to 32 s, and with syncs of 3 s and the kill up to 75 s.

## Cause

By reading: a counter needs a local and a remote sync, which exceeds the fixed `STALL_TIMEOUT` of 8 s
(`hub/src/views/rollback_guard.rs:29`). An acting primary then resigns (`roles.rs:256`). The home hub is exempt.

## Fix

One attempt was withdrawn. It made the stall timeout twice the duration of the previous counter, from 8 s to 64 s. A counter of
over 8 s was followed by another, so that a healed partition left no long timeout behind.

No gain could be shown, because the test passed in five of five runs both with and without the change. In four concurrent runs of
each on a loaded machine, it took 29, 33, 37 and 78 s without the change (a release build), and 39, 88, 127 and 149 s with it (an
unoptimized build). The additional counters may have kept the slow disks busy, and a hub's first slow counter still counted as a
stall. Neither was verified.

A fix first needs a scenario that fails in every run, for example in the simulator. The cause above is still unconfirmed.

## Tests

`tests/regressions/test_resource_faults.py`: `test_failover_with_slow_syncs_delivers_a_message` (expected to fail, but it often
passes).

## Cost

None.

## Remaining

With slow syncs, each acting primary resigns before it delivers.
