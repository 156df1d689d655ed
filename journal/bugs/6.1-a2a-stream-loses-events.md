# 6.1 An A2A stream loses events and still ends as completed

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

Events were missing from a stream after a partition of 20 s between `connect` and its node, after their expiry, and after an
outage of over five minutes of the agent's node.

## Cause

A node or the library could discard an update without failing its task, and frames had no index.

## Fix

Each event has an index, and the last frame has the count. At a gap `connect` ends the client's stream with error -32603. It does
not fail the task, since the agent still has the whole result. The losses themselves are bugs 5.3 and 5.7.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_stream_with_expired_events_ends_with_an_error_or_is_complete`.

## Cost

The frames between the two halves changed.

## Upgrade step

Upgrade `a2a connect` and `a2a expose` together with their nodes.
