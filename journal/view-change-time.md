# How long a failover takes

## Problem

A paused hub cost its agents 4.9 s on loopback and 4.2 to 5.7 s across regions. Saturated groups changed their views again and again.

We logged every frame of a few hubs and nodes. Our machine could not carry `hub-outage.toml`: before any fault, messages to hub 0 took up to 3 to 6 s.
So unless stated, runs use a **reduced** copy with 30,000 agents, 300 background messages a second and an outage of 10 s. Hub 0 keeps its 8,000 agents
and its own traffic. Builds have no link-time optimization, and each figure is one run on a noisy machine.

## What the traces showed

| Finding | Change | Gain |
|---|---|---|
| The voters probed the leader only after the backup's timeout. | The pre-vote starts 125 ms after a heartbeat is due, and only the promise waits for the timeout. | 250 ms on loopback, and up to three round trips |
| Each vote was repeated. | [Only after a catch-up](#a-vote-without-its-repetition) | Two round trips |
| The new primary then compared its key logs, and had its view certified. | Both need only the promises, and overlap steps 2 to 4. | Up to two round trips |
| The first logins waited 300 ms for their round. Pages of notices from four cosigners used up its budget. | They are read once one is missing, and as background work. | A killed hub: 0.95 s before, 0.63 and 0.64 s after |
| A primary noticed its paused backup 1 s after its next report: once after 1.9 s. | It probes after 500 ms of silence, and counts from the last frame. | 0.95 s instead |
| Round trips came from the catch-up, which ends with the first three answers. The farthest members had none, and so were the nearest. One slow answer during a start set the timeout for good. | The link's fastest round trip | Not measured alone |
| With primary and backup paused, four members proposed at once. One learned the winning number from a `State`, and then refused its `Promise`. | A leader's own promise is not merged, and a refused vote starts over after 250 ms. | 16.2 s before, 5.0 s after |

The first three gains are counted in the traces, and were not timed separately.

We had expected the votes to matter on loopback too. They take 40 to 80 ms. The other 0.5 s is the new primary's one thread, which gets the logins, watch lists and
resends of 27 nodes at once. Its profile is flat: 330 ms of CPU, and no function above a tenth.

| Reduced scenario | `latency_ms.max` to and from the hub |
|---|---|
| Killed | 640, 620 |
| Paused | 1,580, 1,620; before the changes 1,860, 1,820 |
| Paused for 60 s | 1,800, 1,860 |
| Paused, with up to 600 ms between hubs; unaffected traffic had 1,640 | 4,060, 4,330; before 5,040, 4,710 |
| Its failback, with a backup 80 ms away | 3,120 |
| Four hubs killed | 1,580, 1,500 |
| Four hubs paused, among them the primary and the backup | 4,990, 4,980 |
| Killed for 1 s in every 3 s | 2,540, 2,380 |

## A vote without its repetition

`RepeatVote` exists because a restored voter can catch up from members that have not voted yet. Those members know that they were read. So each answer carries the
number of catch-ups served, and a vote needs no repetition if that number is as in the voter's previous answer.

We first meant to delete the repetition, and to start over instead. But a member with a stalled disk always pre-votes first and never promises, and the member that
replaces it has no previous answer. The repetition stays as the fallback.

We checked this in a model of the votes, with the catch-up rule below: exhaustively for 2 to 5 members (13.4 million states for 4 members and 2 faults), and by 100,000 random walks for 6.
Ignoring the count gives two views with one number in 10 steps.

## A restored backup beside two dead members

A voter had to catch up from `t` current members, `r` of them cosigners. The second condition suits key logs, which only cosigners sign. Any `t` others include
one of every majority, so we dropped it. The model fails with `t - 1`. That backup still cannot cosign, so new attaches and rotations wait for a dead member, as in 0.1.

## Slow or dead?

By accident we ran the full scenario beside a compiler. It had 198 view changes, and messages took up to 179 s. Hub 0's group had no view for over a minute.
One false failover came during the setup, and such a one doubled the timeout for ten minutes. That may be the 4.9 s, which we did not reproduce.

| Option | Result |
|---|---|
| Trust the link's acknowledgements | They tell a backlog or a slow disk from a pause. We had hoped that they also show a starved process, but links share its thread. |
| One timeout from each peer's recent delays | No false suspicion in the full scenario, but slow answers delayed a paused backup's replacement to 4.5 s. |
| **Two such timeouts, for a stalled and for a working link** | Chosen |
| Delay the failback after a false suspicion | Not built. Creations and rotations wait for the home hub. So a false suspicion still costs two view changes. |

The full scenario without its fault then ran for 5 minutes, with a median latency of 0.4 s and a maximum of 4.2 s. It had no view change.
`drain-distinct-pairs.toml` had one false failover and its failback.

Beside compilers, those 5 minutes **failed**. The median latency was 47 s. There were 15 view changes, four of them in one group and two in another, and some took 30 to 70 s.
52,544 messages ended as `outcome_unknown`, 5 tasks failed without a fault, and one stayed open after its deadline. The failures began before any view had changed, so we
suspect the leases of the starved lab. We did not trace them.

A slow disk alone did not reproduce the 9 to 18 s of a shared one. Beside 8 threads that sync 4 MiB each, a killed hub cost 1.2 s before these changes and 1.1 s after.
Beside 32 with 16 MiB it cost 4.8 s in both, with medians of 0.9 and 1.4 s: about twenty syncs follow each other, six of them in the view change.

## Left

- A failback stops claims for six round trips. Three of them copy the log's last changes, and could travel with the promise.
- Nodes join the other members 2.1 s after the primary and the backup pause.
- A backup is not replaced for a nearer one, and a link's fastest round trip does not grow when its path does.
