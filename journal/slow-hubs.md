# Routing around paused and slow hubs

## Problem

A paused hub added 1.4 s to its agents' wait, against a target of 0.9 s. A primary with 2 s syncs kept its role for ever, at a median of 9.8 s. Pauses of 4 s in every 8 s
taught the adaptive timeout to tolerate them, so nine of ten cost their whole length. An operator could take a hub out of service only by stopping it.

Figures from processes are single runs on a shared machine with 32 cores and a load average of 60 to 140, so compare them only within a row. The simulator's are for six hubs 2 ms apart, and are
rounded up to 20 ms; its fault-free wait is 40 ms. [Views](../docs/protocol/views.md) has the resulting rules.

## A faster failover

The view change itself was not the problem: with the quorum log it takes 10 to 80 ms on processes. All the rest was detection.

| Option | Result |
|---|---|
| Lower only the suspicion timeout | The link still had to stall first, which takes 600 ms, because acknowledgements are delayed and TCP retransmits. |
| Count missing heartbeats, and ignore the link | Not built. A hub that waits for a saturated disk runs no step, but its links answer. |
| **Probe the link when a heartbeat is 25 ms late; any byte answers** | Chosen. 125 ms to the heartbeat, 25 to the probe and 250 for its answer. |
| Heartbeats every 50 ms and a timeout of 100 ms, for the goal of 0.5 s across areas | Not built. One retransmission takes 200 ms, and so does the acknowledgement of an end that has paused reading. |

| The backup has failed too | Result |
|---|---|
| A view change that names another | Stops confirmations for a follower's fault, which the quorum log had just ended. |
| A hint from the primary to its nodes | Needs a frame, and misses a backup that fails with the primary. |
| **Nodes join two cosigners, and the second proposes 60 ms and four round trips later** | Chosen. It costs each node a link, and each idle group 16 heartbeats a second instead of 4. A backup with a slow disk simply loses the race. |

| Longest wait in the simulator, ms | Working backup | Killed, paused or slow backup |
|---|---|---|
| Killed or stopped primary | 40 to 60 | 40 to 120 |
| Paused, or without power | 440 | 540 to 620, while the second candidate still had half as many heartbeats |
| Its return | 40 to 60 | |

On processes we used [`failover.toml`](../scenarios/failover.toml). Each cell has the longest wait of the mail from hub 0's area to that hub, and then of all mail, in ms. Runs with one number were simultaneous.

| Run | Load average | No fault | Killed | Returns | Paused | Resumes |
|---|---|---|---|---|---|---|
| 1, former detection | 138 | 558; 1,020 | 1,020; 1,310 | 1,290; 1,640 | 2,730; 3,130 | 1,150; 1,460 |
| 1, first version | 138 | 550; 960 | 1,430; 1,560 | 1,200; 1,310 | 1,120; 1,450 | 2,010; 2,210 |
| 2 | 70 | 426; 887 | 863; 1,250 | 417; 831 | 1,520; 1,860 | 433; 936 |
| 3, former detection | 52 | 313; 839 | 189; 736 | 201; 760 | 1,340; 1,750 | 140; 685 |
| 3 | 52 | 315; 843 | 185; 725 | 217; 845 | 510; 1,010 | 142; 659 |
| 4 | 68 | 134; 680 | 213; 683 | 634; 786 | 635; 1,080 | 177; 781 |

Runs 1 and 2 miss the targets. In run 2 the suspicion came late, probably because the members' own pauses extended the probe timeout, as they should on a saturated machine. We did not trace that, or the return in run 4.

## Slow, or only busy?

Replacing a busy primary gains nothing, since the load moves with the group. So the question is whether another member would be faster.

| Option | Assessment |
|---|---|
| Followers compare the primary's answers with a threshold | A busy hub, a shared disk and a distant home hub all exceed it. |
| The primary compares its sync with the followers' acknowledgements, as it did for a stalled disk | Covers no link and no processor, and a follower learns nothing about its own recovery. Removed. |
| All members measure all the time | 60 frames and 6 syncs per group and sample, also in an idle federation |
| **A survey on demand, in which all members measure at once** | Chosen |

A step's duration cannot tell a throttled process from a loaded one, so a thread that only sleeps measures pauses. It wakes 27 times a second.
Links are compared by their excess over the shortest round trip, so a hub that was always far is never slow. The price is that a hub which starts on a slow link takes it for distance.

| The primary's fault | Replaced after, simulator | On processes, about | Longest wait there; p99 before, and afterwards, in ms |
|---|---|---|---|
| Syncs of 100 or 200 ms | 1.1 s | 1.5 s | 612; 247, 185 |
| 400 ms more on its links | 1.5 s | 2 s | 1,100; 277, 267 |
| 4 KB/s on each link | 2.1 s | 4.5 s | 3,490; 295, 210 |
| 20% or 5% of each 100 ms | 2.3 s | 1.7 s | 1,860; 216, 208 |
| Paused for 300 of each 600 ms | 2.7 s | 3 s | 683; 277, 264 |
| Paused for 4 of each 8 s | The first two pauses cost 440 ms each, and the others nothing. | | |

`limits/slow-hub.toml` now has one view change, and its longest wait is 1.1 s instead of 27 s. Its hub is still a follower when the later faults begin.

A slow follower cost nothing in the simulator. In `slow-members.toml` the p99 was 141 ms before, and 126 to 218 ms at and during the six faults of a follower. One phase in which a fault
ended had 503 ms, which we did not explain; another run's fault-free phases ranged from 68 to 792 ms. With 20 emergency rotations a second, whose rounds and logins need the cosigners, the p99 was 332 ms without a fault, and 433, 213 and 469 ms
with a slow disk, link and processor. No rotation took over 288 ms, although that cosigner's syncs took 500 ms.

## What failed

| First version | What happened | Change |
|---|---|---|
| Small pings | With 4 KB/s on all links, only the primary's were full, so it handed over to a member that was as slow. | Pings are padded to the primary's backlog. The limit of 64 KiB keeps a dishonest member from causing much traffic. The wait for a larger backlog is scaled down to that. |
| Three surveys, however long each takes | With 4 KB/s on processes the reports waited behind other groups' batches, and the handover took 26 s. That run's limit also began just after a failback. | Two suffice for a long delay, and the second does not wait for reports. |
| A hold of 10 s | Two scenarios start their next fault 10 s after the last, and so hit the failback: 2.8 s instead of 1.1 s. | 20 s. That only makes the coincidence rarer: a failback over a link that turns slow still takes four of its round trips. |
| The sleeping thread alone defines a pause | At a load average of 230 it reported 184 ms per second for a hub without a fault. | A pause counts only while the machine's thread did not run either. |
| The second candidate has half as many heartbeats, and voters wait a fixed time | A member that a node had just joined knew no delays, and deposed a starved primary for which the backup still waited. | Equal intervals, and voters with nodes apply their own timeouts. |
| Only long steps count as load | In `hot-hub-overload.toml` steps stay short, while acknowledgements wait 1.7 s behind envelopes. The hub took that for a slow link, and its successors were deposed for their silences: 8 view changes. | The backlog's age counts, a loaded leader extends its timeouts, and an end that has paused reading suspects nobody. |
| That change | The backlog empties now and then, while the senders' queues stay full. The first false verdict came at the same point, and the group then went round its members. | A hub whose steps take 40% of the time is not judged by its disk or links. The scenario's 120 s then had no view change, in one run. |
| A new leader has the shortest timeout | With three labs starting at once, one of 20 hubs was deposed in its first second. It was back after 0.4 s. | 1 s during its first 2 s |

## A home hub that is a follower

It already renewed notices. But creations and routine rotations waited for its failback, and an emergency rotation left the agent without mail. That was tolerable for an outage, and is not for a drain of days.

| Option | Assessment |
|---|---|
| Fail back whenever something waits | Flaps under steady creations, and breaks a drain. |
| The primary forwards logins to the home hub | The home hub could not check the node's invitation or apply its limits. |
| **The node enrolls each new key on its standby link to the home hub** | Chosen. No trust changes, since the home hub still signs last. |

A creation, two rotations and a message take 85 ms in the simulator with a drained home hub, 0.6 s with syncs of 100 ms, and 1.9 s with 400 ms on its links.
An open standby link does not show that the hub runs, so a routine rotation first needs a completed enrollment. Otherwise a paused hub would leave the agent without a notice.

## An independent review

A model that wrote none of this combined a drained home hub with clones, stolen and revoked keys, forks, restores of nodes, of that hub and of its group, cold starts, revoked invitations and rate limits
(`scripted/identity/enrollments.rs`). It also added drains to the random driver, in a seed range of their own. No run broke P1 to P5. The four bugs were stalls that lasted as long as the drain.

| Bug | Cause |
|---|---|
| [60.1](bugs/60.1-cold-start-during-drain-withholds-notices.md) | A cold start needs a login at the home hub, also for an old key. |
| [60.2](bugs/60.2-drained-hub-does-not-add-lost-agent.md) | So does an agent that the group has lost. |
| [60.3](bugs/60.3-drained-group-of-two-serves-nobody.md) | A group can shrink to two during a drain. |
| [60.4](bugs/60.4-waiting-rotation-hides-restore-reason.md) | A pending rotation hid the real `wait_reason`. |

At first 16 of 3,000 seeds failed. Three of those combined a drain with `prevent_failover`, whose filter is never removed, so these seeds now omit that action. With the fixes none of the 3,000 fails.
One of the 16, in which a restored node kept recovering after all drains had ended, was not traced, and may pass only because its timing changed.

Our first fix of 60.1 enrolled only agents with overdue notices. That left the false alert, and hours without a notice where the primary withholds it too.
Our first test of 60.2 passed by accident: its node was stopped, so the drained hub became the primary after 10 s, and added the agent itself.

| Changed check | As strict as before? |
|---|---|
| `has_suspected_quorum` after a published group | It excuses slightly more, and correctly: the same predicate, for a group in which the documented rule then finds a group restore. It excuses that alert and a wait for `--lost-rotations`, and no loss. |
| `slow_members.rs`, shortened for speed | No. 13 s of traffic ended before the hold of 20 s, so a failback to a hub that was still slow could go unnoticed. 2 s after a drained hub's restart ended before its takeover delay of 10 s. We restored 30 s and 20 s, the distant hub's 20 s, and the traffic after a fault ends. The test of long pauses now sends only around each pause's start and end. |
| `timeout_grows_with_a_starved_hubs_delays_and_shrinks_afterwards` | Its equal reports disable only the handover, so the failure detector is tested as before them. The earlier change from pauses to silences did give up a property, by design: a first pause of 700 ms now causes a failover. Its last bound is stricter. |
| `consumers.rs`, `session_log.rs`, `quorum_log.rs`, `round_trips.rs` | Yes. The first three changed only their setup, and the last has a lower bound. |
| `test_libraries.py`, `test_reused_task_keys.py`, `dead_letters.rs`, and the backlog and expiry tests of `test_task_updates.py` | Yes, or stricter: they now require the updates themselves instead of an error. |
| `test_resumed_task_survives_a_lost_connection` | Its assertion is the same, but its outage is shorter, since it no longer waits for a lease to end. Not restored. |
| `assert_stale_answer_fails` in `detached_tasks.rs` | No. It required `skipped` before a detached handle read anything, and now reads first. So nothing checks the outcome of a stale answer to a handle that is never read. Not restored. |

## Left

- An overloaded primary is not replaced for a slow disk or link, only for pauses or by the busy timeout. Its own pause costs up to 4 s.
- A processor that is slow without pauses looks like load.
- A saturated machine can starve one process much more than the others. In the tests, at a load average of 100, one idle hub lost 181 ms per second and handed over for 20 s.
- A move to a drained or slow hub is refused. A creation that the home hub's rate limit refuses is repeated after 30 s, and its caller gets no `backpressure`.
- After a pause both candidates propose within a millisecond, since the backup's lead delays only the other's pre-vote. The higher number wins, at no cost that we could measure.
- Nodes learn nothing of a primary's slowness, so only the hub's own `doctor` gives the reason. A slow path between the primary and its nodes is not measured.
- The random simulator has pauses and drains, but no slow disk of a single hub.
