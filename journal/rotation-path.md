# The rotation path

## The problem

5,000 emergency rotations at once took 3.1 to 5.0 s, against a roofline of 0.3 s. A hub whose 100,000 agents rotate within
20 s collapsed, and messages expired. A clone took over a second longer to lose the mailbox than the rule's 2 s.

Each figure is one run on one of two 8-core virtual machines, unless a cell lists several. Their speed drifts: the
revocation scenario's other traffic had a p99 of 21 ms with its faults, and of 87 ms without them three minutes later.
Small differences in time therefore mean nothing, and we give CPU time where we have it.

## Where a rotation's time goes

100,000 routine rotations among 40 hubs, with 50 messages a second, in CPU seconds during the 20 s.

| Processes | Before | After | Public-key work per rotation |
|---|---|---|---|
| Five cosigners | 52.5 | 46.1 | 5 verifications |
| Home hub | 18.6 | 18.4 | 2 verifications, 1 signature |
| 34 other hubs | 29.3 | 16.3 | 1 verification per 64 each |
| Nodes | 30.1 | 23.1 | 4 key derivations, 3 signatures |
| The lab | 8.2 | 8.0 | |

We had expected the nodes' syncs to dominate. Hubs did, and no single item of theirs: about a third is Ed25519, and the
rest is store reads, checkpoints, allocation and cache misses. The second column also includes the signatures on records.

## Flow control belongs at the hub

Each node had a window of its own, of at least four rotations. With 334 nodes that bounded nothing, and it served the newest
request first. Now the hub grants routine rotations in turn. These runs have the restore scenario's traffic, without the
restore, and a `message_ttl` of 20 s.

| Design | Background delivered | Its p99, s | Slowest rotation, s |
|---|---|---|---|
| A window per node (`56e1973` is the last commit with it) | 62% | expired | over 1% unwitnessed |
| Grants, a window of 512, 5 ms apart (`39b8c24`) | 100%, 100% | 1.3, 7.6 | 16, 21 |
| Grants, a window of 256, 10 ms apart | 100% | 0.67 | 27 |

The smaller window protects messages better, but `agent rotate --all` then takes 19 to 21 s. The machine still cannot do
5,000 rotations a second beside that traffic: it manages 2,500 to 3,700, and the rest wait while their agents stay attached.
In the full scenario 92,357 were signed before the run ended, and every message was delivered. Without the background
traffic it keeps up, and the slowest rotation takes 4.4 s instead of 25 s.

One node that rotates 100,000 agents gains nothing, and may lose: `agent rotate --all` took 12.7 and 14.1 s against 9.1
and 10.3 s before grants and signed records, and later 11.1 and 10.9 s against 10.7 s. The home hub's main thread runs for
10.6 of 13 s. Three attempts had no clear effect:

| Attempt | Without, s | With, s | Outcome |
|---|---|---|---|
| A window of 4,096 | 11.4 | 11.3 | Dropped |
| A window that grows to what the group witnessed in the last 150 ms | 11.4, 13.5, 11.1, 10.9 | 11.5, 12.5, 11.8, 9.3 | Dropped: in the simulator, another node's rotation waited for the whole bulk |
| Rotating in the order of identifiers, which is the store's | 13.9, 12.7 | 12.7, 14.1 | Kept, at one line |

Grants broke `wait_ms=0`, which no test noticed: the reply came before the grant, and discarded a secret that the request had
supplied. The reply now waits up to 2 s for it.

## A burst was published several times

Under load a home hub needed over 500 ms to publish 600 rotations, so its cosigners published them too. Every hub took each
copy for a possible fork, and searched all its groups for the agent. That slowed the home hubs further.

| 5,000 at once | Until all are witnessed and revoked, s | CPU s of all hubs in 4 s |
|---|---|---|
| Before | 4.4 | 11.4 |
| A timeout that grows with the burst, and an equal copy is no contest | 2.1 | 8.7 |
| Also coalesced pushes | 2.5 | 8.9 |
| A later version, without and with coalesced pushes | 2.9, 2.4 | 9.1, 9.3 |
| All changes, while the machine was fast | 2.0 | 8.9 |

The first change costs up to 1 s of delay when a connected home hub withholds a burst. We expected much of the second,
since each push costs a node a sync. Its two comparisons disagree, so no gain in time is shown. It stayed because it bounds
the pushes per node: a simulated burst of four bulletins takes two. Other traffic still has a p99 of 0.45 to 0.7 s
over such a run, against 2.4 s before.

## Smaller changes

| Change | Measured on | Before | After |
|---|---|---|---|
| Rounds up to 40 ms apart under a stream | 400 rotations/s: CPU s of the group in 20 s | 19.6 | 11.8 |
| | The rotations' p50, ms | 71 | 83 |
| Routine bulletins 250 ms apart instead of 100 | The same: CPU s of the 34 other hubs | 8.0 | 6.5 |
| A cache for index blocks, and a cosigner's wait ends with the bulletin; measured together | 5,000/s: CPU s of the cosigners | 54.5 | 48.9 |
| A sharded rotation index, and one hash per bulletin; 7% of the hubs' profile | Building key histories, s | 35.0 | 36.2 |
| No pushes ahead of a truncated page, which had caused 16 further lookups each | First contact with 10,000 events, s | 1.9 | 0.25 |
| `log verify` assumes valid signatures, and then checks them on all cores | 10,000 events, s | 1.1 | 0.35, 0.30 |

Key histories took 42.2 s before the first three changes. Not measured by themselves: statements of recoveries are verified
on the workers, and the node's status takes one pass over its agents.

## The clone

Milliseconds after the owner's start, in two runs beside the scenario's traffic.

| Event | Before these changes | After |
|---|---|---|
| The owner gets `in_use` | 94 | 164 |
| It has waited 2 s and asked again, and recovers its 300 agents | 2,166 | 2,261 |
| The first of about 830 pins advances | 2,378 | 2,414 |
| The last one does | 2,705 | 2,789 |
| The owner is attached, and starts on the waiting mail | 2,826 | 2,751 |
| The first handler runs | 3,048 | 3,033 |

No step waits for a timer. Between 2.5 and 4.1 s the owner ran for 0.2 s and the hub for 0.12 s, on a machine that the other
traffic nearly fills. Without the background traffic the mailbox is back after 2,230 ms, and with it after 2,290 ms in a
run in which over a third of the CPU time was idle. We found nothing to remove here.

That run's unaffected traffic had a p99 of 532 ms, but not because of the clone. The median of all messages was 514 and
175 ms in the run's first two seconds, and 4 to 16 ms in every later one. We did not profile that start.

## Not adopted

- **Batch verification.** ed25519-dalek takes 16 µs per signature in a batch of 64 with AVX-512, and 28 µs alone; aws-lc takes
  31 µs. A batch accepts signatures that keripy rejects, so an owner could make a log that only Zoweave verifies.
- **Postponing the rehash of buckets during a burst** would save 3% of the CPU time. A hub that is restored just then would
  find all its cosigners' buckets dirty.

## With failover

The full scenarios took 283 ms and 3.5 s with failover, and we suspected the rotation path. Copies with 23 hubs, 20,000 agents and 155 messages a
second then ran beside 0.1 at the same time, each on four cores. They show no regression, so we attribute the difference to the CPU time that the
background traffic leaves, and changed nothing in this path.

| One run each, ms | 0.1 | With failover |
|---|---|---|
| `revocation_ms` of 300 rotations in 35 s, p50 and p99 | 12, 91 | 15, 62 |
| 1,500 rotations at once, until all are revoked | 1,230 | 1,170 |

On that machine, which its background traffic saturated, the full `mass-rotation.toml` took 9.0 s.
