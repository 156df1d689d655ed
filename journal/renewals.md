# Renewing every notice

An acting primary cannot sign notices, so the home hub must have renewed all of them beforehand, offline agents' too, and
every member must hold them. Before, each attached agent asked for its own, and a certificate covered at most 256.

## The renewal

| Option | Result |
|---|---|
| Ordinary rounds for all agents | For 100,000 agents, 391 certificates, so most first contacts verify four new signatures. Each entry carries its record, and is read about eight times per cosigner. |
| Those rounds, and then a signature over their roots | One certificate, at the same cost. |
| Sign the bucket fingerprints | No transfer at all, but they hash records too, and one attach in flight breaks the agreement. |
| Pages of tips, one confirmation and one signature | Chosen. 70 bytes and one read per agent and cosigner. |

Two constraints shaped it.

- Stored envelopes contain notices, so the encoding could not change, and its index has one byte. Above a page, the tree
  therefore sorts each pair of children, and the proof needs no further index.
- A renewal takes seconds, and no signer may cover a tip that was superseded meanwhile. An exclusion list would not fit
  the encoding, and restarting would never end under steady rotations. So the existing bitmap excludes an index in all
  pages. One rotation sends 1/256 of the agents through ordinary rounds, and a mass rotation degrades to the first option.

The price is 32 bytes and one hash per doubling beyond 256 agents, in every envelope: 288 bytes at 100,000.

## The copies

| Option | Bytes per agent and renewal | Result |
|---|---|---|
| One row per notice | 980 | 490 MB per hour at a hub that cosigns for five large groups |
| One row per batch, and an index row per agent | 120 | One more write per agent on the path of each rotation |
| One row per batch, indexed in memory at a takeover | 70 | Chosen. The usual case pays one unsynced write per round. |

Deletion follows only times that the home hub sent. A cosigner whose own clock jumped would otherwise delete everything, and
be useless for an hour. For the same reason the home hub compares its last renewal with its clock once a minute,
instead of setting a timer.

## Copies that never arrived

We assumed that a cosigner has the home hub's notices when it takes over. One that had just restarted or been restored did
not, and answered `AwaitingNotice` for the whole outage, in 4 of 20 audit runs. The random simulator dropped `StoreNotices`
too, but checks delivery only after every hub has returned.

| Option | Result |
|---|---|
| Resend without the 2 s delay | Narrows the window only. |
| Every login carries its notice | Up to 980 bytes more per login at each failover, and no help for offline agents. |
| Ask the cosigners per agent | Their rows have no index by agent. |
| Read all their batches, and let a node repeat its login with its notice | Chosen. 70 bytes per agent and cosigner in the background lane, and one more login for an affected agent. |

## Under load

Commit `21098af` against the last release, one run each, on 8 cores that `hub-restore` saturates. The commit also has the session
log and failover.

| Scenario | Metric | Release | `21098af` |
|---|---|---|---|
| `mass-rotation` | 5,000 rotations | 2.1 s | 2.8 s |
| | CPU time of the hubs | 87 s | 141 s |
| `hub-restore` | Recovery, p99 | 2.0 s | 5.7 s |
| | Notice recovery, maximum | 2.7 s | 4.6 s |
| | CPU time of the hubs | 149 s | 190 s |
| | Peak memory of the hubs | 2.1 GiB | 2.7 GiB |

The profile of `hub-restore` is flat: 34% kernel, 8% allocator, 6% signature checks and 1.2% X25519. Reusing a message's
transport key for its receipt would therefore gain under 1%, and was not built.
