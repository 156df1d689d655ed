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

- **Pins.** Whether a key is revoked is at least one bit for each peer. With enough peers, a store of bounded size therefore has the same content after two histories, A and B, of which only B has shown it
  some peer's revocation. That peer's group then loses or hides the rotation, and a message arrives under the old key with a valid notice. The node must accept it in A and refuse it in B.
- **Events.** Two conflicting histories must always yield evidence, which needs the signed event of each branch at the fork. Let a node discard the event at sequence number `n`, let the other holders of its branch be restored,
  and let a branch that forks at `n` arrive. The tip's digest can show a conflict, but nobody can produce the discarded signature. That holds for every `n`.
  After a restore of the peer's whole group or the removal of its hub, the node may hold the only copy.

Dropping the attachments of old events would save only a constant factor. The ledger limits pins to their share of the disk, beyond which the node refuses peers' new events.
The rise in memory is still not traced. The filters of the store follow its row count, so they are one candidate.

## Tests

Expected to fail. In `crates/sim/tests/scripted/steady_state.rs`: `store_of_a_node_does_not_grow_with_its_peers_rotations`.

## Cost

None so far.

## Remaining

A node's disk grows for good with every new peer and every rotation of a peer.
