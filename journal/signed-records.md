# Signed records

## The problem

A restored home hub gets its agents' attach records back from its cosigners, and merges them by maximum. They were unsigned.
The [security review](security-review.md) found that by reading. Four scripted tests in
`crates/sim/tests/scripted/keys/forged_records.rs` then showed it: one cosigner hid a node's restore, forced a recovery, hid an
agent from a node without its disk, and made the hub withhold notices. All four failed before the change.

The fix is on the restore path, where six hubs write up to 100,000 records in a few seconds. A signature takes 8 µs, and its
verification 40 µs.

## Options

Only the last one was built. The costs of the others are computed.

| Option | Cost per record | Why not |
|---|---|---|
| A signature per record | 64 bytes, and 8 µs. Catching up on 100,000 takes 4 s of CPU. | It doubles the public-key work of a catch-up. |
| A MAC that only the home hub checks | 16 bytes | Our first plan, and wrong. Cosigners also merge from each other, so a forgery replaces the real record at the honest ones. The restored hub rejects it everywhere, and is left with its backup's record. |
| The same, and cosigners take records only from the home hub | 16 bytes | A cosigner that restarts while the home hub is down could not count for its read quorum. Two such restarts and one failure would block the hub. |
| A MAC per member | 96 bytes | A new cosigner has no MAC in the existing records, so each change of a group would rewrite all of them. |
| A signature per round of 256, with Merkle proofs | 325 bytes | Larger than needed. |
| The same with 16-byte digests | 197 bytes | A node chooses parts of its own record, so a collision with a forged leaf would take 2^64 hashes. |
| **A signature per 32 records, with Merkle proofs** | 230 bytes at a cosigner, 0.25 µs to sign, 1.3 µs to verify in a catch-up | |

Three things keep it off the critical path. A proposal carries only the signatures, and cosigners build the proofs. They do not
verify those signatures, since the link authenticates the home hub. The home hub stores no proof, and so writes no entry twice: it
signs again whenever it answers a fetch.

Records that were written one per round each have their own signature. Catching up on those costs one verification per record, as
for the rotation that usually comes with it.

## Measurements

Commits `baa98e8` and `6f75aa0`, on one 8-core virtual machine.

| | Before | After |
|---|---|---|
| `zoweave-bench reconnect`, 4 alternating runs: until 8,000 agents are attached | 1.39 to 1.52 s | 1.40 to 1.46 s |
| The same: the hub's CPU time | 2.33 to 2.63 s | 2.19 to 2.54 s |
| `zoweave-bench catch-up`, 2 runs: 100,000 lost rotations on loopback | 2.55, 2.62 s | 2.75, 2.91 s |
| The same: user CPU time of all processes, with both versions running at once | 204 s | 222 s |

So the reconnect shows no cost, and a full catch-up costs about 10%. We did not split that among hashing, copying and storing proofs.

## What else had to change

- **Merging.** A cosigner cannot prove a combination of two records, so it keeps the higher one as a whole.
- **Moves.** A hub in two groups copied records between them. So any hub could write a record into the group of one of its own
  cosigners, by proposing the victim's log. Now only a former home hub copies, and only the attachment at the current one.
- **Bounds.** The limits on a record's numbers, which kept a forgery from being permanent, are gone.
- **Rounds.** A cosigner that lacked a proposal's log skipped the record. If the log then came from another source, it signed without
  the record. We found this while reading the merge, and no seed had shown it. It now merges the record before it signs.

## Omission

No signature makes a cosigner report a record. With 2 or 4 cosigners, a read quorum and a round can share a single member. In a
federation of three hubs, the cosigner that answered first could hide a restore by itself. A home hub now hears from `t` cosigners,
which its first round needs anyway.

With 3 or 5 cosigners, `t` equals `r`, and hearing from one more would cost the tolerance of one failure. So with the default of 5, an
omission succeeds if the home hub is restored, and two honest cosigners have missed both the round and the reconciliation, and those two
answer before the other two. That is a documented limit.

## The node's own notice

A node now verifies the notice in its attach verdict, so a home hub cannot fake `witnessed`. The review had feared four
verifications on the recovery path. They are needed once per round, and the cache is the one for peers' notices. We did not measure
this change by itself.
