# 6.9 Restarting `connect` leaks the slots of `expose`, and stopping `expose` stalls calls

State: partly fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

The 256 streams of a stopped `connect` kept all slots until `--timeout`. Under load, `expose` took 30 s to stop and exited with 1,
and calls waited for 46 s.

## Cause

Only a running `connect` reported disconnections. A closing consumer claimed each released update of its own tasks again, and kept
those tasks until its lease expired.

## Fix

A stopping `connect` reports a disconnection for each open call. For a killed one, `expose` sends a probe in each stream once
it has restarted, and closes a stream whose probe is not acknowledged within 15 s if calls wait for a slot. Probing without a restart
caused 16.3. A closing consumer's poll claims no update and gives up its tasks.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_streams_of_a_stopped_connector_free_their_slots`,
`test_exposer_stops_while_tasks_with_several_messages_end`.
`tests/regressions/test_gateway_liveness.py` shows what remains.

## Cost

After a kill and a restart, calls can wait 20 s for a slot.

## Remaining

Unless a running `expose` sees a killed `connect` restart at the same listen address, its streams keep their slots until they end or
reach `--timeout`.

`expose` cannot do better without cutting live streams. In one history a connector was killed and another started at a new address. In
the other, the first is a replica that is paused or whose client reads slowly. `expose` receives the same frames, and no acknowledgement
of a probe, in both, and closing the stream in the second was bug 16.3.
