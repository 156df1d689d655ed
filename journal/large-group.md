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

**That is still a collapse.** In both runs most deliveries that involved the large hub finished only after its throttling had ended, and we have not traced why receipts lag behind the handlers.
46 windows of 32 amount to about 300 ms of that hub's time, so we lowered the minimum to 8. That value is not measured. `scenarios/limits/cold-overload.toml` is the scenario.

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
