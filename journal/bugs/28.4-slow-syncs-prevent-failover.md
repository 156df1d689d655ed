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

None was attempted. Scale the timeout with the measured delays, or do not resign while counters still complete.

## Tests

`tests/regressions/test_resource_faults.py`: `test_failover_with_slow_syncs_delivers_a_message` (expected to fail).

## Cost

None.

## Remaining

With slow syncs, each acting primary resigns before it delivers.
