# What follows a view change

This continues [node-failover.md](node-failover.md). `hub-restore` still took 1.3 to 4.7 s to recover, and 100,000 agents had never been measured.

## The timeline

We binned the lab's history by send time, and merged it with all logs. A temporary log line gave each hub's step count, `schedstat`, queue
lengths and cost per job, four times a second. Each figure is one run on 8 virtual cores, without link-time optimization. The 40 hubs
saturated that machine, so "small" runs have 12 hubs and 300 background messages a second.

| Small `hub-restore`, before | Time | What took it |
|---|---|---|
| The kill, until the backup notices | 0.19 s | The kernel closes 8,000 sockets. |
| The view change | 0.03 s | |
| Messages take 0.2 to 0.7 s | for 4 s | 7,000 handshakes and logins at the acting primary, which then refused the remaining links |
| The start, until the hub is current | 1.2 s | |
| The failback's view change | 0.15 s | |
| Messages take 0.2 to 1.1 s | for over 3 s | The same handshakes and logins again |

The votes were a small part. Messages waited behind work for idle agents.

## What each change gains

Each row adds one change. The other changes of those hours are included too, so small differences mean nothing.

| Change | Small `hub-restore`: `recovery_ms.p99`, `notice_recovery_ms.max` | Small `hub-outage` with 100,000 agents: longest wait at the failover, at the failback |
|---|---|---|
| None | 1,870, 685 | |
| Agents use the first link until their own has joined | 232, 588 | 1.4 s, 8.0 s |
| Idle logins are paced by the queueing delay | 140, 526 | 1.3 s, 1.4 s |
| Pulls and rehashing stop at their share of a step; receipts prioritize no login | 113, 451 | 4.0 and 1.0 s, 1.1 and 1.2 s |
| Nodes back off from a crashed hub | | 1.1 and 1.0 s, 1.0 and 1.0 s |

| With those changes, 12 hubs | Result |
|---|---|
| Two graceful restarts | The longest wait at the handover is 0.15 s, and at the failback under 0.1 s. |
| An outage of 240 s | The longest wait is 0.34 s, and notices take 0.36 s. |
| `hub-restore` with 200 ms between all hubs | `recovery_ms.p99` is 2,500, of which the failback's view change takes 1.7 s. |

## On a saturated machine

With 40 hubs and 100,000 agents on one, that hub's thread ran for under a third of the time. Its login verification spent each step's
budget, so verdicts, rounds and deliveries got an eighth each. They now get the whole limit too.

| `hub-outage` with 100,000 agents | Failover, s | Failback, s | Most logins awaiting a verdict | Median of unaffected traffic, ms |
|---|---|---|---|---|
| Before | 1.7 | 9.6 | 1,972 | 51 |
| Verdicts and rounds | 7.4 | 6.1 | 375 | 98 |
| Also deliveries, and other changes to the nodes' message path | 1.9 | 2.0 | | 35 |

Only the queue length is clearly due to this change, since the last column varies so much. The full `hub-restore` varies as much. Before all
changes it recovered in 10.4 s, with a median of 852 ms for unaffected traffic, and afterwards in 1.07 s, with 403 ms. **A further run failed**:
unaffected traffic took 1.8 s from its first second on, and hub 0 was 20 s behind before the kill. Recovery took 18 s, and three messages expired.
Its setup was a third slower too, so we suspect the host, but did not prove that. The same binary then passed with 2.6 s and 399 ms, and its
worst waits also came during the rotations before the kill.

## Links

| Option | Assessment |
|---|---|
| TLS resumption | Not built. With forward secrecy it still needs the key exchange, and ticket keys would have to survive a restore. |
| Open all links before the failback | Not built. The 8,000 handshakes would compete with the catch-up, and a failover gains nothing. |
| Share the first link, and move each agent later | Chosen. It replaced the dial priorities and the suspension of slots. |

The move costs each agent a second login, without a round. At first the agent showed as `attaching` meanwhile, which made `ready` flap.
All 8,000 links still open, after the idle logins. But the scenario no longer stands for
8,000 separate nodes at the moment of the change. Those use their standby links, and we did not measure that many processes.

## Idle logins

They shared the window of routine rotations, which exists to keep the hub busy. A login's profile is flat, and a message passes through about
a dozen steps of its hub. So the remedy was shorter steps, not cheaper logins.

| Option | Assessment |
|---|---|
| No login until the agent has work | A clone could attach meanwhile without an alert. |
| A fixed rate | Too slow for an idle machine, or too fast for a saturated one |
| An interval from the rounds' duration above the fastest | Chosen: about 3,000 logins a second with spare capacity, also with 200 ms between hubs, and 600 on the saturated machine |

The cost is that nodes are `ready` later: after about 2.5 s instead of 1.2 s for 8,000 agents, and after a minute or more for 100,000.
That exposed waits which had been harmless. A routine rotation, a card, and mail for a node that had joined the hub before did not end
an agent's deferral. Now they do.

## Dials during the vote

In the run that took 4.0 s, the backup ran for 30 ms of the first 570 ms of its view change. We infer that the 334 nodes caused that: each
redialed 60 times a second, and opened a tunnel through a voter after 250 ms. We have no profile of that moment, and two later runs do not prove the fix.

## A broken path to a node that only receives

A keepalive every second would find it in 1.6 s, at a cost to every idle link. The primary already sees an unanswered delivery, so it now
reaches the node through the standby link. In the simulator the message arrives within 2 s, where the test had allowed 6 s.

## Pins are still not evicted

A deleted pin forgets a revocation, one branch of a future fork, and the hub of a bare address. Its events are charged to a disk account already.
What does grow with the pins is the watch list that every node sends to a new primary, so the pages after the first are now spread over 5 to 40 s.
At about 1 µs per entry, 30 pins for each of 100,000 agents would otherwise take the hub 3 s. That is an estimate: no lab run has that many pins.
