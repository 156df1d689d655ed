# One group with 500,000 agents

## Problem

In `scenarios/fleet/platform.toml` one hub has 500,000 agents, which all rotate at 2,500 a second while the hub is restored. Work that was small for 100,000 agents
then competed with the mail, and the group did not catch up.

## Method

The group ran alone on 8 shared cores, which its six hubs, its nodes and the lab saturate. Each figure is from one run unless it says otherwise, so only large differences count.

`scenarios/limits/platform-group.toml` (500,000 agents, 8,000 messages a second) created its agents in 88 s with the default limits. The restored hub caught up in 14 s,
and steps took up to 485 ms. The backlog had not drained after 92 s. We profiled it at 200,000 agents, 4,000 messages and 1,500 rotations a second.

## What the profile showed

| Cause | Change |
|---|---|
| Each emergency rotation derived the node's access keys again, which read every agent: up to 27% of a node's time | The node counts its agents per owner tag. |
| Rotations touch every bucket of the replica, so each pass hashed all entries again from disk, and each pull read them: a quarter of a follower's steps | A busy group's fingerprints and entries stay in memory. |
| A saturated hub answered 125 held queries per step, fewer than arrived | Held queries and logins are urgent jobs with a larger share of the step. |
| After a failback the home hub has no notices, so each lookup needs a round until the renewal reaches its agent | A large hub renews 8,192 notices per round. |
| An emergency rotation of an agent whose link was lost counted as a recovery, and failed its tasks | It kept its tasks unless the node's state was in doubt. That is reverted ([88.2](bugs/88.2-copy-wins-after-lost-link.md)), but the figures below include it. |

| 200,000 agents | Before (two runs) | After |
|---|---|---|
| p99 of mail | 16 and 22 s | 10 s |
| Longest | 23 and 27 s | 19 s |
| Recoveries | 300 | 0 |
| Catch-up of the restored hub | 7.6 and 7.7 s | 6.7 s |

The changes were measured together. The cores were still saturated afterwards, and the remaining wait was in the senders' congestion windows.

## Lookups under overload

On separate machines the large hub delivered almost nothing, even before the first rotation. We reproduced that with 500,000 agents, 7,000 messages a second and the hubs at 30% of a core,
but not with 132,000 agents. Nearly every message was a first contact, and 80% of the hub's steps answered lookups, mostly with reads from the store. Messages have congestion windows and lookups had none,
so the lookups filled the links, steps took 1 to 2 s, and every later stage of a message waited behind a growing queue.

Nodes now keep [a window of queries](../docs/protocol/lookup.md#queries) per home hub. Its delay target is below that of mail, so lookups yield first.
We rejected a fixed window, which would limit 10,000 first contacts across 300 ms, and refusals by the hub, which would still have to read each query and its repetitions.

| 175,122 messages in 25 s | Without the window | With a minimum of 32 |
|---|---|---|
| The hub's steps | 1 to 2 s | 0.2 to 0.6 s |
| Lookups' share of them | 81% | 57% |
| Reached a handler | 18,006 | 43,577 |
| Delivered | 2,995 | 14,387 |

That was still a collapse: most deliveries that involved the large hub finished only after its throttling had ended.

## The collapse, traced

`limits/many-paths-overload` shows it after 20 s of setup. It has the platform's 46 nodes at one hub, but 92,000 agents, 24 hubs and 15% of a core per hub.
The number of nodes and peers causes the collapse, and the number of agents only makes each lookup dearer. We counted frames, and timed their handling and their wait, in a temporary build.

| The large hub, in 5 s | Before | After |
|---|---|---|
| Queries that arrived | 9,000 to 17,000 | 3,400 to 4,000 |
| Reports | 15,000 to 22,000 | 10,000 to 15,000 |
| Messages; receipts handled | 0; 0 | 5,100 to 6,900; 5,200 to 7,100 |
| A control frame's mean wait | 0.9 to 5.8 s | 35 to 75 ms |
| A message frame's; a receipt frame's | Never handled | 0.1 to 0.6 s; 35 to 70 ms |
| A step | 0.6 to 1.3 s | 0.1 to 0.2 s |

1. **A step took envelopes only once the control queue was empty.** Queries and reports are control frames, and both start messages. Once they alone exceeded the hub's time, it handled no envelope.
2. **The windows limited nothing.** That hub is the first hop of one window per node, peer and class. In the platform 46 × 42 windows of 8 queries, which stopped counting after 1 s, allow 15,000 queries a second
   without any answer. Two classes with at least 32 messages each allow 124,000 in flight. A window that gets no answer does not shrink at all.
3. **Receipts waited behind new messages,** 5 to 11 s in `cold-overload`, where the control queue did empty at times.

Nothing was done twice in any quantity: the hub stored 200 envelopes, and got under 200 probes a second. Our first guesses, resends and the senders' verification, were wrong.

The table has messages delivered a second to or from the large hub, as the mean of the last 20 s. Each figure is one run on 8 cores of a very busy machine, so differences below a third mean little.
One build had a switch for each change. The warm variant has 150 recipients and 7,000 messages a second, and is throttled after 9 s.

| | First contacts, 4,400 offered | Warm, 6,200 offered | `cold-overload`, 6,900 offered |
|---|---|---|---|
| Before | 0 | 530; receipts lag 13 to 23 s | 250 and 380 for 10 s, then 1,660 and 2,270 |
| All changes | 1,090, and 1,420 in the final build; receipts lag 0.4 s | 1,520; 0.3 s | 2,650; 0.3 s |
| Without: receipts go first | 700 and falling; the lag grows to 5 s | | |
| Without: 250 first contacts per step | 950 | | |
| Without: one window for a node's own hub | 1,120 | 620 | |
| Without: envelopes wait only for earlier control frames | 1,420 | 540, without the previous change too | |

So the last change gains nothing once the others keep the control queue short, and may cost. We keep it, since no other control traffic can then stop mail.
Two changes had no switch: turns by bytes, and the query window that sends only probes once a query is overdue, with a minimum of 2.

### With a failover

At 25% of a core, with 4,000 emergency rotations and the large hub killed for 5 s, it delivered almost nothing for 15 s, through two changes of the primary.
Logins, rotations and the catch-up took its time. It then delivered 1,000 to 1,600 a second for the remaining 65 s of the overload. With 16,000 rotations it had not recovered when the run ended, 28 s after the kill.

After the failback all windows started at 256 again, and 28,000 queries waited at the hub, longer than their timeout. Windows now keep a reduced limit, and a hub refuses a query that has waited 10 s.
One noisy run showed no gain from that: 25 s without deliveries, and then 1,000 to 2,000 a second.

### What it costs

Three alternating runs against `8b39fbbc`, shortened and scaled to 8 cores. Other changes of that hour are included.

| ms | Before | After |
|---|---|---|
| `hot-hub-overload`, 35,000 a second: p99 | 10,500, 9,820, 10,100 | 10,900, 10,300, 9,700 |
| The same, 12,000 a second: p99 | 914, 825, 2,200 | 520, 2,010, 4,980 |
| `bursts`, 8,000 first contacts a second: p99 | 1,090, 650, 662 | 754, 817, 552 |
| A fan-out to 10,000: p50 | 741, 725, 821 | 905, 870, 915 |
| The same: p99 | 1,280, 1,020, 1,030 | 1,100, 1,150, 1,270 |
| `first-contacts`: p50 | 27, 19, 19 | 41, 26, 17 |
| The same: p99 | 1,680, 42, 47 | 582, 78, 63 |

CPU times are equal within their spread. Three figures are worse in every pair of runs: the medians of the fan-out and of 2,000 first contacts a second, by 11 to 22%,
and the p99 of `hot-hub-overload`'s `normal` traffic, by 38, 2 and 0.4%.

### What stands in the way of 25,000 a second

In `cold-overload` the steps take about 64 µs of CPU time per delivered message, counted from their durations and the throttle's share. That allows about 15,000 a second on this machine's one thread, and the target leaves 40 µs.

| Share of the steps | |
|---|---|
| Lookups, 0.8 per message. Three quarters of that read the agent's entry and its event from the store. | 38% |
| Writing the session log, 2.8 reports per message | 19% |
| Of that, send records, which four of five messages get since they wait 600 ms | 7% |
| Envelopes and their answers | 14% |
| Taking reports | 9% |

Without any read from the store it would be 44 µs, before rotations. So local changes do not reach the target, and we made only one, which skips a read per send record and is not measured.
A lookup could be answered from the notice and a cached log, without the entry. Beyond that, lookups or agents must be divided among threads.

## The limit of 3 s

At 1,000 messages and 800 rotations a second the cores suffice. With an outage of 5 s, the longest message between agents that did not rotate took 1.07 s.
Mail of an agent that rotated during the outage waited for the home hub's return, and at most 1 s longer.

That wait follows from the protocol: a new key is usable only with a notice, and only the home hub has notices signed. An acting primary could do that too, which would
weaken P1, and we did not build it. **A fault adds its whole duration to the mail of agents that rotate during it.**

## Not done

- These steps still grow with the number of agents: a process's start, an acting primary's loading of notices, the wake-up of all queues after a view change,
  and a node's queuing of renewals.
- A restored hub reads all notices from four cosigners.
- A node attaches idle agents at about 6,400 a second, because the hub grants 256 per four queueing delays. That would explain 14.5 s for 100,000 agents against 8.5 s in 0.3.
  It is derived from the code, not measured.
