# 7.15 A node's disk grows without bound

State: open

## Found by

The [soak runs](../fleet-runs.md).

## Symptom

The nodes' disks grew steadily. Their memory and latency rose too.

## Cause

A node never deletes a pin or its peers' key events, which take about 400 bytes each. The rise in memory and latency was not
traced.

## Fix

Not attempted yet. Keep only the pinned tip of an old log, and fetch the earlier events when evidence of a fork needs them. Trace
the rest with a heap profile of a long soak.

## Tests

Expected to fail. In `crates/sim/tests/scripted/steady_state.rs`: `store_of_a_node_does_not_grow_with_its_peers_rotations`.

## Cost

None so far.

## Remaining

A node's disk grows for good with every new peer and every rotation of a peer.
