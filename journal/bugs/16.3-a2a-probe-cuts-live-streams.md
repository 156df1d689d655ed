# 16.3 `a2a expose` cuts the streams of live clients while a call waits for a slot

State: fixed

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

The stream of a slow reader, or of a client whose node was down for 25 s, ended early with `outcome_unknown`.

## Cause

The fix of 6.9 took an unacknowledged probe as evidence that `connect` was killed.

## Fix

Each request names its run of `connect` and a digest of the listen address. `expose` probes a stream only after the same agent
has started another `connect` at that address. A start is announced by the first request for the card, which needs no slot of a call.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_stream_outlasts_a_node_outage_while_a_call_waits_for_its_slot`.

## Cost

A part of 6.9 is open again. Two hosts that run `connect` with one agent, peer and listen address look like a restart, so the
probe decides for the streams of the one that started first.
