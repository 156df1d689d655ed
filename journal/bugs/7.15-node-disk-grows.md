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

None. We examined keeping only the tip of an old log, and found that each bound breaks a promise:

- **Pins.** Whether a key is revoked is at least one bit for each peer. A store of bounded size therefore has the same content for two histories that differ in one revocation.
  It cannot ask the hubs instead, since the pin exists to detect a group that has lost or hides the rotation.
- **Events.** A fork can begin at any sequence number, and its evidence needs the signed event of each branch there. The tip's digest detects the fork, but does not yield that signature.
  After a restore of the peer's whole group or the removal of its hub, the node may hold the only copy.

Dropping the attachments of old events would save only a constant factor. The ledger limits pins to their share of the disk, beyond which the node refuses peers' new events.
The rise in memory is still not traced. The filters of the store follow its row count, so they are one candidate.

## Tests

Expected to fail. In `crates/sim/tests/scripted/steady_state.rs`: `store_of_a_node_does_not_grow_with_its_peers_rotations`.

## Cost

None so far.

## Remaining

A node's disk grows for good with every new peer and every rotation of a peer.
