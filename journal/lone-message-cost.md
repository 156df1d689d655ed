# Where a lone message's frames, syncs and steps come from

## Problem

A lone message should cost 30% less CPU time than in 0.3. **It now costs 9 to 10% less, so the target is missed.** [cpu-per-message.md](cpu-per-message.md) has the earlier work.

## Method

10 hubs and 167 nodes with 260 messages a second of `hub-outage.toml`'s background traffic, for 25 s on 8 cores. That has the full scenario's load per process, and its costs: 5.6 ms at hubs and 4.4 ms at nodes.
A temporary trace counted each step by its inputs and outputs. Compared builds ran at the same time on the same cores, of a machine with a load of 70 to 300.

## Counts per message, at `077428df`

| Cause | Steps | Frames | Syncs | Needed? |
|---|---|---|---|---|
| Two batches, each at the primary and three followers | 12.6 | 12 | 8 | Yes, for a majority of six. Three of those steps take an acknowledgement that confirms nothing yet. |
| The spare follower, and the others' batches | 1.2 | 1.4 | 0.5 to 1.2 | Partly |
| Message, receipt, three reports and their confirmations | 8.5 | 16 | 3.9 | Yes |
| Polls and lookups | 2.5 | 1.7 | 0.5 | Yes |
| Watches, on both links | 1.5 | 2.1 | | Not the standby's timer and answer |
| Counters between hubs; to nodes | 0.6; 0.65 | 0.8; 0.65 | 0.2 | Yes, but not their acknowledgements and six verifications |
| Heartbeats, test rounds and keepalives | 1.0 | 0.8 | | Yes |

A hub's step costs 245 µs, and a node's 400 µs. Here 61% of the samples are in user space, 14% in syncs, 11% in socket writes and 7% in `epoll_wait`.
The profile is flat: tokio has 11%, all components' flushes 6%, maps 6%, the allocator 6%, Ed25519 5% and TLS 4%. Even a function that adds two times has 0.1%, so the cost is that of cold caches.

## What each change gained

| Change | Gain |
|---|---|
| Nodes verify counters only at a join; counters and standby watches get no answer, and need no timer | Together 5% of the nodes' CPU time, 0.6 frames and 1.9 wake-ups. They were not measured apart. |
| Followers that no confirmation needs get batches once a second | 2% of the hubs' CPU time, which is within the noise, and 0.4 frames |
| The spare follower only after frequent overdue confirmations, with that delay and [more inline syncs](starved-machines.md#saturated-machines) | 13% of the hubs' CPU time. Their syncs fell from 9.4 to 7.9, their frames from 30 to 27, and their wake-ups from 52 to 36. |

| Simultaneous runs, ms: hubs; nodes | Other build | Now |
|---|---|---|
| `077428df` | 4.85; 4.06 | 4.23; 3.84 |
| 0.3 | 5.23; 4.38 | 4.41; 4.27 |
| 0.3 | 5.20; 4.69 | 4.44; 4.58 |

## The spare follower

One overdue confirmation in 10 s kept it on, which was nearly always. [Without it, the tail on 40 machines was worse](quorum-log.md#how-many-followers-get-a-batch-at-once), although the other followers get an overdue batch anyway.
One reason is that a pause of 200 ms raised their timeout to about as much. Each hub was stopped for 15% of the time, with periods of 0.4 to 1 s, in two sets of four simultaneous runs:

| Handler's p50; p99, ms | Timeout from all samples | Samples limited to the timeout |
|---|---|---|
| With the spare | 46; 290, and 21; 215 | 46; 342, and 21; 194 |
| Never | 74; 380, and 40; 248 | 54; 329, and 25; 212 |

The limit recovers three quarters of the spare's gain. The spare remains for such noise. Separate machines have yet to confirm this.

## Not built

| Idea | Why not |
|---|---|
| Counters inside batches | A counter leaves after its sync, and a batch before. Waiting for the next batch would widen the second in which a rollback goes unnoticed, for at most 2%. |
| Pushed heartbeats, or one per pair of hubs | Batches already replace most. At most 1%, for a new failure detector. |
| Counters to fewer nodes | Any one running node must be able to show a rollback. |
| Followers acknowledge before their sync; `delivered` before the sender's | Each weakens a guarantee. |

## What stands in the way

About 24 steps and 12.4 syncs remain by the protocol, each on cold caches. The other 20% would need a confirmation less, or a much shorter path per wake-up: one event loop without tasks, and flushes of only the components that have work.

At a hub with 100,000 agents and 9,000 messages a second, many of them first contacts, lookups take 27% of the samples and the relay 13%. Nearly all of the lookups' share is store reads.
Each query reads its agent's entry twice, and the second read, which is 5%, could use the notice's tip instead. We did not build that.
