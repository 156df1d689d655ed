# 1,000 hubs and a platform, on separate machines

## The questions

One machine with 32 cores is saturated by 100 hubs, and cannot hold six hubs with 500,000 agents beside their load. So only separate machines can answer these:

1. Does `fleet/platform.toml` hold its required figures, and if not, what breaks first? The smallest setup is about 40 machines with 8 cores.
2. Does `fleet/design-target.toml` hold with one machine at half speed, and how much does a hub's CPU time per message grow from 40 hubs? That takes 125 machines with 8 cores.
   A run with fewer hubs at the same load per hub comes first, and the full size only once that passes.
3. Do both survive a real power loss and a lost data center at the peak?
4. Does the release, with the final rules for races and no further fault, meet the design target's longest wait? Does the platform's largest hub now deliver what it can, instead of collapsing?

## Method

Virtual machines with 8 cores in three areas, with round trips of 80, 230 and 300 ms, and the `timing` profile. Their traffic passes through tunnels that use their cores. Each column is one run on another set
of machines, and their hosts took very different shares of the CPU time. So the runs do not separate a change's gain from the machines' speed. The limits are counted as in [main-job.md](main-job.md#method).

## The design target

Eight hubs and their nodes share a machine. The hub with 100,000 agents has its own, and its nodes four more. One machine is throttled to half speed.

| | Limit | 0.3 | A: `9a084c65` | B: `b939136d` | C: limited races, eightfold backoff | D: limited races, and a power loss |
|---|---|---|---|---|---|---|
| Hubs; machines | | 1,000; 125 | 121; 20 | 1,000; 125 | 1,000; 125 | 1,000; 125 |
| Stolen: mean; worst machine | | 20%; 54% | 25%; 66% | 23%; 56% | 7%; 40% | 17%; 49% |
| Expired; violations | | 19,884; 4 | 0; 0 | 14,778; 216 | 0; 0 | 0; 0 |
| Background, `delivered`: p50; p99, ms | 174; 614 | 822; 84,300 | 397; 1,750 | 464; 59,000 | 240; 1,230 | 323; 3,040 |
| Burst: p50; p99 | 174; 614 | 1,330; 94,400 | 682; 2,530 | 1,090; 58,500 | 397; 1,160 | 788; 14,300 |
| Longest wait, s | 0.6 | expired | 6.4 | expired | 22.8 | 28.6; 7.4 before the power loss |
| Revocation p99, ms | | 11,700 | 717 | 22,100 | 460 | 849 |
| Hubs' CPU per message during the rotations, ms | | 8.9 | 5.06 | 6.45 | 5.41 | 5.52 |

B's violations are expiries that a starved node published, or the lab read, over 2 s late. In D four machines with 32 hubs and their nodes lost power 4 s before the burst, and started again 3 s later.
Their applications were down too, so 28,533 scheduled messages were never submitted. No run has lost a whole data center for longer.

| Run D, phase | `delivered`: p50; p99, ms | Hubs finished, ms after the phase: 50%, 90%, last | Computing; kernel and sending; disk wait; stolen; idle | Per message: hubs' and nodes' CPU, ms; packets | The last ones |
|---|---|---|---|---|---|
| First 5 s | 615; 2,910 | 1,330, 2,120, 5,520 | 21%; 25%; 9%; 18%; 28% | 12.0; 5.0; 341 | First contacts, which open links |
| 21,000/s | 367; 1,600 | 518, 842, 2,410 | 17%; 21%; 12%; 19%; 31% | 6.2; 4.6; 170 | First contacts with machines that lost 32 to 56% |
| And 208 rotations/s | 261; 998 | 501, 763, 1,700 | 15%; 21%; 12%; 17%; 34% | 5.5; 4.6; 157 | First contacts, also between idle machines; we infer cut pairs |
| 51 hubs restored | 295; 1,520 | 579, 2,400, 4,720 | 17%; 23%; 12%; 16%; 32% | 6.7; 4.6; 202 | Mail to and from one hub |
| Power loss and burst | 506; 12,900 | 455, 608, 836 | 19%; 23%; 12%; 16%; 31% | 3.7; 3.2; 123 | Mail to and from single hubs, by the times those that lost power |

The median is within twice the limit in C, and in D from the rotations until the burst. Rotations no longer add CPU time ([aggregation.md](aggregation.md)). From 121 to 1,000 hubs the hubs' CPU per message grew by 7, 9 and 27%;
the target counts from 40 hubs, which we did not run.

### The collapse at half speed

It appeared only at full size: with 121 hubs, three machines lost over half their CPU time and kept delivering. In B the worst machine's hubs changed to a tunnel 357 times, and about 2,500 such changes
at other hubs had them as their target. Their CPU time rose from 1.1 to 2.7 cores, and connections timed out for 150 s. All links of a starved machine stall at once, and each end took its stall for a broken path.
We infer that the handshakes kept the machine overloaded; that run has no profile.

| Change, for passive links among over 129 hubs | Result |
|---|---|
| A stall starts a race after 2 s, a hub starts at most 8 attempts a second, and a tunnel retries the direct path each minute. | A simulated pause of 2.5 s causes no tunnel request instead of 3 per peer. |
| The delay between attempts grows eightfold. | Withdrawn. It probably caused C's 22.8 s, just after the restores. 47 paths that broke at once took 100 s in the simulator. |
| Transit hubs with an active link come first, since a passive link can have been broken for minutes. | One seed gave 20.6 s for those paths against 77.8 s, and we took that for a gain. Six seeds gave 13 to 243 s, against 17 to 56 s without any of these changes. D ran with this rule. |
| Only the first attempt prefers them. | 10 to 19 s in five seeds, and 44 s in one. A hello that also resets a stalled link's backoff added nothing. |

Neither C nor D collapsed, but their worst machines were faster than B's. So the fix is likely, and not proved.

**What stands in the way** of the longest wait is a hub's start under load. In D most hubs had a message that waited 22 s, although the machines were off for 3 s. A starting hub needs two handshakes with each of 1,000 peers,
which take about 3 s of CPU time, and eight hubs shared each machine. We did not trace how much of the wait that explains. One link for both directions and TLS resumption are untried.

## The platform

These runs have 42 hubs instead of 100 on 25 machines, with all six large hubs and the full load on the largest. The full size did not run, since this one fails.

| | `f4189ece` | `d286e95f` | Required |
|---|---|---|---|
| Background delivered; about 43% of it does not involve the largest hub | 27% | 42% | all |
| Delivered to the busy node | 0.2% | 1.0% | all |
| Tasks completed, of 57,000 | 0 | 1 | all |
| Violations; false alerts | 73,254; 1 | 0; 0 | none |
| Revocation p50; p99, s | 28; never | 4.8; 25 | p99 2 |
| The largest hub's catch-up after its restore | over 5 minutes | 16.5 s | |
| Before the faults: computing; kernel and sending; disk wait; stolen; idle | 18%; 18%; 8%; 20%; 37% | 24%; 20%; 12%; 7%; 38% | |
| The largest hub's cores in use, of 8 | 1.5 | 1.7 | |

So the largest hub still collapses: it delivers almost nothing instead of what it could, from the first seconds on. The last ones were all mail to or from that hub, and no phase has a finite median.
The first run's violations were messages that the senders accepted only at the end of the drain, and tasks that rotations of detached agents ended. Its alert was [75.1](bugs/75.1-backlogged-cosigner-reports-clone.md).
The second build still had the change that [88.2](bugs/88.2-copy-wins-after-lost-link.md) reverted, so today's would end more tasks.

A run between those, at `35ad7058`, profiled the largest hub. We released its machines before their check had ended, so it has no report.

| Its machine thread, 97 to 99% busy | At 30 s | At 73 s, with rotations |
|---|---|---|
| Envelopes forwarded per second, two per message; required are 50,000 | about 10,000 | about 7,000 |
| Lookups | 21% | 17% |
| Serving a lagging follower's copy of the log | 21% | |
| Relay | 20% | 17% |
| Sessions | 8% | 15% |
| Witness and broadcast | 5% | 28% |
| Across those: reads from the store; signatures | 43%; under 2% | 21%; 9% |

**What stands in the way** is that one thread. It spends about 100 µs per forwarded envelope on these machines, and has 20. The profile is flat, so no local change gains five times, while the machine's other cores are idle.
That it delivers far less than it forwards is a second fault, which we have not traced. The next design must divide a hub's agents among threads, or at least answer lookups and verify events elsewhere.
The index-block cache was enlarged after this profile, and its gain by itself is not measured. [large-group.md](large-group.md) has the work on one machine.

## The release

Both ran once at `50752b7b`, with the final rules for races and [the overload's fixes](large-group.md). The later fixes in the node are not included.

**The design target** delivered all 5,391,092 messages with no violation, and missed only the longest wait: 18.2 s against 10. The p99 was 1,240 ms, the burst's 1,270, and the revocations' 501.
One machine lost over half its CPU time to its host for the whole run, and did not collapse. At least one rotation has no recorded end.

| Phase | `delivered`: p50; p99; longest, ms | Hubs finished, ms after the phase: 50%, 90%, last | Computing; kernel and sending; disk wait; stolen; idle | Per message: hubs' and nodes' CPU, ms; packets |
|---|---|---|---|---|
| First 5 s | 422; 2,010; 5,970 | 1,050, 1,650, 4,040 | 24%; 27%; 9%; 8%; 32% | 12.3; 4.8; 330 |
| 21,000/s | 265; 1,260; 5,590 | 488, 802, 3,060 | 18%; 22%; 11%; 8%; 41% | 6.4; 4.4; 171 |
| And 208 rotations/s | 192; 708; 5,090 | 442, 603, 2,850 | 17%; 21%; 11%; 6%; 45% | 5.6; 4.3; 159 |
| 51 hubs stop | 246; 1,190; 7,130 | 492, 2,580, 4,590 | 19%; 23%; 11%; 6%; 40% | 7.0; 4.5; 205 |
| They return | 219; 858; 14,600 | 461, 611, 14,100 | 20%; 24%; 11%; 6%; 39% | 7.4; 4.4; 217 |
| Afterwards, with the burst | 327; 1,130; 18,200 | 437, 588, 988 | 20%; 24%; 11%; 6%; 38% | 3.7; 3.3; 121 |

The last ones were first contacts between machines with idle time, and at least four hubs had one that took over 10 s. The longest went to hub 501, and two others to hub 0. Both had just been restored.
We infer that those pairs were cut, and that the search for a transit hub had backed off while its target was down. So the earlier guess, that the eightfold backoff alone caused run C's 22.8 s, was wrong or incomplete.
Each dialer also searches alone, and does not learn which transit hub worked for another. Neither is fixed.

**The platform,** again with 42 hubs on 25 machines, no longer stops delivering, but still fails.

| | `d286e95f` | `50752b7b` | Required |
|---|---|---|---|
| Background delivered; about 43% of it does not involve the largest hub | 42% | 57% | all |
| Delivered to the busy node | 1.0% | 21% | all |
| Tasks completed, of 57,000 | 1 | 5,405 | all |
| Revocation p50; p99, s | 4.8; 25 | 2.2; 18.9 | p99 2 |
| Before the faults: computing; kernel and sending; disk wait; stolen; idle | 24%; 20%; 12%; 7%; 38% | 23%; 19%; 12%; 6%; 40% | |
| The largest hub's cores in use, of 8 | 1.7 | 1.8 | |
| Violations of P4 | 0 | **212,603** | none |

No key check failed, and no handler ran twice. The violations are these:

| Count | Finding | What we know |
|---|---|---|
| 202,744 | Not final at the drain's end | The examples were accepted a minute late, after refusals, and had not expired yet. |
| 1,150 | An expiry was reported over 2 s late | The examples are 5 to 10 s late, and come from the overloaded node. That breaks P4's bound. |
| 8,707 | A task or its message failed as `restored` or `peer_restored`, although no node was restored | We infer emergency rotations of detached agents, which count as recoveries since [88.2](bugs/88.2-copy-wins-after-lost-link.md). The earlier run lacked that rule. |
| 2 | `outcome_unknown` with no explaining fault | Just after the lost data center's return; not traced |
