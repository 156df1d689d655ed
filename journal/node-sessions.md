# A session belongs to a node process

## Problem

Every change of the primary made each agent log in again, with a signature and a round. A hub with 100,000 agents that was killed under load
did not catch up for as long as the load lasted: the logins took a minute, their mail was stored meanwhile, and storing competed with the logins.
A closed link also ended all its sessions in one step, each with a round for its final version.

## Decision

An epoch is a fact about a process, not about a link or a view. The group already stores which process has it, so the only missing piece was a
proof of the process on each link. [Resume](../docs/protocol/sessions.md#resume) then compares and writes nothing.

| Option | Cost of a failover per agent | Why not |
|---|---|---|
| Logins, as before | A signature, its verification, and a write at six members. Each cosigner's catch-up then has all those records to compare. | Measured below |
| A signed login that continues the epoch | The signature and its verification, about 60 µs | Not built. The process proof replaces them with one per link. |
| **Resume** | One read of the record, and a share of one empty batch | Chosen |
| No message at all: the hub validates a session at its first use | None | Not built. The node needs each agent's logged version to detect a memory snapshot and lost reports, before it offers anything. |

Hub and node end sessions in different ways. The hub gives each session its link and a generation, so a closed link or a lost view is one assignment.
The node must tell its inbox and outbox of each agent, so it sweeps them over several steps. Agents of a lost link count as detached at once, and one with work passes the sweep.
Announcing the link's loss only after the sweep would have been simpler, but receipts would have gone to the dead link meanwhile.

## Measurements

Real processes, `--profile timing`, the checker on, on a machine that others used. Each figure is one run, and none had a violation or a failed message. The failover is
`hot-hub-failover` shortened to 45 s, with the hub away for 12 s. "Before" is `15b4d6bd`. Other work on the hubs' and nodes' CPU time landed between the columns.

| Run | Longest wait before | With resumes | With the bounded steps below |
|---|--:|--:|--:|
| Failover at 4,000/s on 8 cores | 1.33 s | 0.77 s, 0.55 s | 0.41 s |
| At 6,000/s on 8 cores, where p50 is 133 ms before the fault | | | 1.16 s |
| At 8,000/s on 8 cores, which were saturated and shared | 54.8 s | | |
| At 8,000/s on 16 cores | | 0.56 s | |
| `large-node-restart` | 20.8 s, on shared cores | 1.67 s, 1.68 s | 1.56 s |
| The same with 30,000 agents | 2.74 s | | 1.25 s |
| The same with 240,000 agents; a failover afterwards | | | 2.46 s; 0.50 s |
| The hubs' longest step from the node's kill on, 100,000 agents; 240,000 | | 39 ms | 21 ms; 27 ms |

The node is down for 1 s of those waits, and loads its agents for another 0.4 s per 100,000. Creating 100,000 agents at once still takes steps of 30 to 50 ms, since several jobs each spend a whole budget.

## Rules that differ from the first design

The design was not model checked. The simulator found no counterexample, but reading the verdicts against it changed these:

| Rule | Reason |
|---|---|
| Every attach first needs an entry. | A running process could attach without one, and report it afterwards. A crash in between was covered by the final version. |
| No resume of an epoch from before a restored majority. | A clone's later epoch may be lost, and its versions would outrank the resumed one's for good. A login takes a higher epoch. |
| No batch if the same primary has served the epoch all along. | A link that flaps while cosigners are down resumed without a majority before. I first required the batch always, and an existing test failed. |
| No resume with a notice that expires within a renewal interval. | A resume brings no new notice, and a restarted home hub has none. |
| A new process paces its idle logins, and gets its predecessor's `MailWaiting`. | "A new process logs in as today" left a message behind up to 100,000 logins. This is what `large-node-restart` gained from, not the resume. |

## Costs

- A restarted node attaches all its idle agents later: 9.2 s after the kill instead of 2.7 s, with 30,000. The grants' size of 48 was tuned for
  failovers, which no longer use them. The [review](sessions-review.md) raised it, and examined the other costs.
- An offline agent depends on the session log. If a majority is wiped one by one, without a view in between, its node recovers at its next start. The final version spared it that,
  though not after a restore that the group detects. Two tests used that case as a means, and were replaced.
- A dishonest acting primary can forge an attachment for its own process, and resume it at a later primary if it has an invitation. The owner's login then finds a clone, and recovers.
  It could already force that recovery, and hold the mailbox as the primary.
- A thief who attaches one agent of an offline node, under that node's invitation, learns which of the node's other agents have mail.

## Steps that grew with the agent count

`ZOWEAVE_LOG=info,zoweave_runtime::driver=debug` lists each step of 20 ms or more with its jobs. Searching the code for loops found the first three rows, and only that log the next three.

| Step | Before | Now |
|---|---|---|
| Hub: a closed link, a lost view, a cold start, a stop | All sessions | None |
| Node: a lost link, a stop, the check of notices | All agents | Within the step's budget |
| Timeouts of logins, lookups and unpublished rotations; waking held logins and queries | All that were due | Within the budget |
| Hub: the first resumes at an acting primary built their notices, and so hashed every batch. That was my own mistake. | 67 ms at 100,000 agents | Reads the tip |
| Hub: comparing a restarted node's list of agents | 39 ms at 100,000 | One row |
| Node: its status | 50 to 90 ms at 240,000 | Within the budget, apart from two checks of the secrets |

These remain proportional to the agent count:

- A start loads all agents or session log heads before it serves: 4 µs per agent at a node, and 1 µs at a hub. A node's first step then digests its agents' identifiers, in up to 86 ms at 240,000.
- An acting primary loads the group's notices before its first round, over several steps. That is about 0.1 s of a failover with 100,000 agents, and the next thing to remove.
- A sweep begins with a copy of its agents' identifiers, and hash tables grow by doubling.
- A resume still resends the agent's unanswered mail. It does not probe first.
