# 6.9 Restarting `connect` leaks the slots of `expose`, and stopping `expose` stalls calls

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

The 256 streams of a stopped `connect` kept all slots until `--timeout`. Under load, `expose` took 30 s to stop and exited with 1,
and calls waited for 46 s.

## Cause

Only a running `connect` reported disconnections. A closing consumer claimed each released update of its own tasks again, and kept
those tasks until its lease expired.

## Fix

A stopping `connect` reports a disconnection for each open call. For a killed one, `expose` sends a probe in each stream while
calls wait for a slot, and closes a stream whose probe is not acknowledged within 15 s. Probing at all times was rejected, since
streams must outlast a node's outage. A closing consumer's poll claims no update and gives up its tasks.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_streams_of_a_stopped_connector_free_their_slots`,
`test_exposer_stops_while_tasks_with_several_messages_end`.

## Cost

While all slots are in use and calls wait, an outage of over 15 s ends the affected streams with an error. Their tasks continue.
