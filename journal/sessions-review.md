# A review of node sessions, enrollments and overload control

We read [node sessions](node-sessions.md), [paced enrollments](key-leak.md) and [congestion windows](overload.md) at `dbda3956`, against the guarantees of 0.3, and tested each suspicion.
We found no history in which a revoked key stays attached, a restore or a clone goes unnoticed, or a handler runs twice. The design is still not model checked.

## Findings

| Finding | Against 0.3 | Result |
|---|---|---|
| An announcement of mail is lost with its link. | It logged all agents in at once after a restart. | Fixed: [73.1](bugs/73.1-announcement-of-mail-is-lost.md) |
| A thief gets a node's announcements after its revocation. | New | Fixed: [73.2](bugs/73.2-revoked-thief-gets-announcements.md) |
| A node signs the enrollments of all its agents with mail in one step. | New | Fixed: they share the planner's budget. |
| A restarted node is `ready` before its idle agents attach. | It documented the opposite, and the upgrade runbook relies on that before a restore. | Reverted. A replica is still ready at once. |
| Idle logins take three times as long. | No promise, but faster | Improved; see below |
| A thief learns which other agents have mail. | No promise, but better | Open: [73.3](bugs/73.3-thief-learns-of-other-agents-mail.md) |
| A forged attachment can be resumed. | The same powers, but only during the forger's view | Open: [73.4](bugs/73.4-forged-attachment-is-resumed.md) |
| A congestion window holds mail back for a paused node or a full inbox. | Better, by our reading of its code | Open: [73.5](bugs/73.5-congestion-window-holds-mail.md) |
| A stopped node recovers after its group is wiped in turn. | Its final version prevented that. | Open, but only if no wiped hub copies the session log in between: [73.6](bugs/73.6-stopped-node-depends-on-session-log.md) |

## Idle logins

`large-node-restart` on real processes, `--profile timing`, 8 cores of a busy machine, with the checker on. Times count from the kill, and the node is down for 1 s.
Each figure is one run, and all passed the checker.

| Agents; messages a second to the node | Measure | 0.3 | Batches of 48 | Of 256 | Chosen |
|---|---|---|---|---|---|
| 30,000; 100 | All attached, s | 3.1 | 7.9, 8.7 | 3.8 | 4.7, 4.5 |
| | Longest wait, s | 2.9 | 1.3, 1.3 | 1.2 | 1.3, 1.3 |
| 100,000; 100 | All attached, s | 8.5 | Over 22 | | 14.5 |
| | Longest wait, s | 8.6 | 1.5 | | 1.5 |
| 30,000; 3,000 | Longest wait, s | | 2.9, 2.6, 2.6 | | 2.7, 2.6, 3.2 |
| 30,000; 4,000 | All attached, s | 4.9 | Over 14 | 11.0 | Over 14 |
| | Longest wait, s | 7.8 | 2.7, 3.3, 3.9, 2.4, 3.7 | 3.0 | 7.1, 6.1, 5.6, 4.4, 3.2 |

At 4,000 a second, nearly every message needs a login, and the cores are saturated. **The chosen version waited longer in four of five such runs, and we found no cause.** Our own
tests and builds ran beside them, and at 3,000 a second the versions do not differ. Under such load, a node is also `ready` much later than in 0.3.

| Option | Result |
|---|---|
| Always 256 | The fastest, but it also quintuples the rate on a slow hub, which `idle_agents_log_in_slowly_while_rounds_are_slow` forbids. |
| A batch that shrinks with the queueing delay | That test still failed. The hub granted 2,000 logins before the smoothed delay had risen. |
| Also the latest round's delay, and a window of granted and unanswered logins | Chosen |

## Suspicions that did not hold

| Suspicion | Check | Result |
|---|---|---|
| Wiping hubs in turn makes an offline node recover. | Simulator: 2, 3 and 6 hubs, pauses of 0.5 to 30 s; also with the home hub drained or down | No recovery |
| A window stays closed. | Simulator: 3,000 messages, during a pause, drain or partition of the sender's hub, a pause of the recipient's hub or of four cosigners, and a rotation | The outbox was empty within 1.5 s of the fault's end. |
| Mail for an absent recipient stays with its sender. | Simulator: 6,000 messages for one agent, and 2,000 for as many | Stored within 0.12 s, and within 0.62 s over a round trip of 150 ms |
| A slow recipient delays other mail. | Simulator: 3,000 agents behind 300 kB/s, or with syncs of 800 ms | One of 30 other messages took 0.36 s. The calls for those agents took up to 1.8 s. |
| The upgrade loses or reorders stored mail. | Real processes: 3,000 messages stored by 0.3, with the sender offline. The hubs were stopped or killed; one run added 1,000 messages after the upgrade. | All arrived once and in order. |
| A delayed reply never comes. | Reading only | Each has a deadline of 5 s. |
| An agent never gets its notice. | Reading only | Each repeated login queues its enrollment again. |

## A seed that fails

Of 4,000 seeds of five profiles, 20854 failed: "view … lacks the confirmed report". It has two hubs, which are both wiped after that report, 10 s apart.
We ran it with these changes on top of `9b9604e3`'s tighter checker, and did not find out whether the checker or the quorum log is wrong. It has no scripted test yet.

## Not checked

- Memory snapshots and clones together with resumes, beyond reading the code and running the existing tests and seeds.
- Overload on real processes, the invitations' turns in the bulk queue, and the delay of the tunnel race.
- Delayed replies during a standby's takeover.
- The new batches with distant cosigners, at an acting primary, and after a cold start.
- A new standby link still makes a node list all its agents for enrollment in one step. We did not time that.
- The four open bugs were not run on 0.3. Those comparisons come from its documents and code.
