# Where the main job's time goes

## The questions for separate machines

1. Does `hub-outage.toml` reach the network's limit once majorities are near and a confirmation takes one sync? One machine cannot say: 40 hubs and 700 nodes
   saturate it, and they share one disk. The smallest setup that answers it is the deployment itself, 40 machines with 2 cores in three areas.
2. Is the remaining tail the machine that runs hub 0 and its 27 nodes, or the protocol? The same run with 8 cores for that one machine answers it.
3. Do those answers hold for the release, in three runs that alternate with 0.3, and do the brief's three scenarios pass on that deployment? The last runs predate resumed sessions, the machine thread and the congestion windows.

## Method

Virtual machines with one hub and its nodes each, round trips of 80, 230 and 300 ms, and at least 2 ms inside an area. Their traffic passes through tunnels that use their cores, with
an MTU of 60,000, so TCP's slow start does not show. Builds have the `timing` profile, and 0.3 the same settings with region hints. Each column is one run, and each letter another set of machines.
Every run passed, and delivered every message.

The limit of the overhead is 11 ms: four consecutive syncs of 1 ms, two round trips of 2 ms to a near majority, and 3 ms for local hops. The handler's adds half the round trip
between the two hubs, and a whole one for a first contact. `delivered` adds another half and 3 ms. The overhead subtracts a first contact's round trip even where
[popular agents](round-trips.md) have removed it, so the table also has it for known recipients.

| Before the fault, ms: p50; p99 | Limit | A: 0.3 | A: quorum log, always a spare follower | B: 0.3 | B: `c21b7d6c` | B: the same, before a pause | C: `817c58da`, 8 cores at hub 0 | C: the same, before a pause |
|---|---|---|---|---|---|---|---|---|
| Overhead | 11 | 328; 730 | 28.5; 211 | 370; 1,300 | 33.5; 2,030 | 41; 1,130 | 16.1; 107 | 15.3; 80 |
| For known recipients | 11 | 308; 675 | 25.5; 183 | 329; 1,040 | 30.6; 1,310 | 40.6; 825 | 15; 89 | 14.3; 87 |
| To the handler | 131; 461 | 401; 1,020 | 141; 526 | 513; 1,530 | 163; 2,170 | 166; 1,300 | 129; 477 | 128; 482 |
| To `delivered` | 174; 614 | 473; 1,210 | 199; 713 | 612; 1,880 | 277; 2,620 | 278; 1,660 | 180; 636 | 177; 642 |
| The same within one area | 16; 18 | 261; 783 | 45.7; 305 | 331; 1,640 | 49.6; 2,550 | 60.2; 1,550 | 25.9; 159 | 24.5; 108 |
| Longest wait | 614 | 1,840 | 1,080 | 3,130 | 4,800 | 2,610 | 861 | 763 |
| The same as the hub fails | | 2,910 | 1,160 | 4,130 | 2,230 | 3,220 | 1,070 | 1,180 |
| During the outage | | 1,660 | 1,160 | 1,700 | 1,620 | 1,310 | 1,360 | 946 |
| As it returns | | 2,110 | 1,150 | 2,600 | 1,890 | 1,730 | 802 | 868 |
| Hub 0's machine: idle; stolen | | | 7%; 9% | 3%; 10% | 1%; 28% | 3%; 11% | about 74%; 2% | about 79%; 0% |

| Run and phase | Hubs finished, ms after the phase: 50%, 90%, last | Machines: computing; kernel and sending; disk wait; stolen; idle | CPU per message, ms: hubs; nodes | The last ones |
|---|---|---|---|---|
| A, 0.3, before | 760, 956, 1,100 | 12%; 19%; 5%; 13%; 50% | 6.3; 6.1 | First contacts with a machine that lost 54% to its host |
| A, 0.3, failover | 838, 1,060, 1,130 | 12%; 19%; 5%; 16%; 48% | 6.1; 5.9 | |
| A, 0.3, failback | 803, 1,060, 1,260 | 12%; 20%; 6%; 18%; 45% | 6.2; 6.0 | |
| A, quorum log, before | 305, 559, 664 | 11%; 19%; 7%; 15%; 48% | 5.8; 5.8 | The same machine, which lost 60% |
| A, quorum log, failover | 333, 579, 659 | 11%; 19%; 7%; 17%; 46% | 5.9; 5.8 | That machine, and hub 0's mail |
| A, quorum log, failback | 303, 581, 656 | 11%; 18%; 6%; 12%; 54% | 5.6; 5.2 | That machine |
| B, `c21b7d6c`, before | 588, 1,060, 1,400 | 11%; 17%; 6%; 14%; 52% | 5.3; 5.7 | First contacts with hub 0, whose machine was saturated |
| C, before | 269, 491, 593 | 10%; 18%; 7%; 6%; 59% | 5.5; 4.9 | First contacts with a machine that lost 51% |
| C, failover | 348, 585, 630 | 10%; 17%; 7%; 6%; 60% | 5.2; 4.9 | First contacts with hub 0 |
| C, failback | 293, 509, 593 | 10%; 17%; 7%; 4%; 62% | 5.4; 4.5 | |

## Answers

1. The wait for remote majorities is gone: the median overhead fell elevenfold. On 2 cores everywhere, the required 30 ms held in one run of three, and the required p99 of 150 ms in none.
2. The tail belongs to machines that have no CPU time left. With 8 cores at hub 0, the overhead is within 1.5 times the limit, and both required figures hold. Set C also lost less time to its hosts,
   so it does not separate the two causes. In set B, mail to hub 0 had an overhead of 404 to 490 ms, and the control traffic between three other hubs 25 to 30 ms.

**On a saturated machine the tail may be worse than in 0.3.** In set B the p99 was 2,030 and 1,130 ms against 1,300, although 0.3's includes its remote majorities. We did not trace that. Each node now has a second standby link,
groups exchange more heartbeats, and an idle thread syncs inline. Hubs there also found themselves slow five times in two runs, and each run had two failbacks that no fault explains.

**What stands in the way** is the CPU time per message: 5 to 6 ms each at hubs and nodes, nearly two thirds of it in the kernel. [cpu-per-message.md](cpu-per-message.md) has the profile.
Each change's own gain is in [placement.md](placement.md), [quorum-log.md](quorum-log.md), [round-trips.md](round-trips.md) and [slow-hubs.md](slow-hubs.md).

## After resumed sessions, the machine thread and the congestion windows

`hub-outage.toml` at full size and `2fb07233`, once, on **one** otherwise idle machine with 32 cores and no network delay. It passed. The limit of the overhead is 7 ms here, since a near round trip costs nothing.
The 40 machines were not repeated, so this shows only that the changes did the main job no harm on one.

| Phase | Overhead: p50; p99, ms | Longest wait | Hubs finished, ms after the phase: 50%, 90%, last | Computing; kernel and sending; disk wait; stolen; idle | CPU per message, ms: hubs; nodes | The last ones |
|---|---|---|---|---|---|---|
| Before | 9.0; 32 | 108 | 0, 3, 7 | 23%; 15%; 20%; 1%; 41% | 5.8; 4.4 | First contacts |
| Failover | 8.2; 22 | 123 | 0, 9, 11 | 22%; 14%; 17%; 1%; 46% | 5.3; 4.3 | First contacts of hub 0's agents |
| Failback | 11.3; 36 | 95 | 3, 22, 36 | 23%; 15%; 21%; 5%; 35% | 6.2; 4.5 | The same |

The median is within twice the limit, and four of its milliseconds are syncs. A message still costs 15 syncs and 45 frames. [peak-load.md](peak-load.md) has the tables for high rates.

## The release, on 40 machines

One set of 40 machines with 2 cores each ran `8b39fbbc` and 0.3 alternately, and then the pause and the brief's three scenarios. Every run passed with no violation. The overload's fixes came later.

| Before the fault, ms: p50; p99 | Limit | 0.4, run 1 | 0.3 | 0.4, run 2 | 0.3 | 0.4, run 3 | 0.3 | 0.4, before a pause |
|---|---|---|---|---|---|---|---|---|
| Overhead | 11 | 19.4; 499 | 325; 678 | 16.6; 114 | 322; 707 | 19.1; 108 | 323; 652 | 23.2; 486 |
| For known recipients | 11 | 17.1; 376 | 265; 622 | 15.6; 97 | 232; 628 | 17.5; 96 | 263; 601 | 20.8; 604 |
| To the handler | 131; 461 | 147; 689 | 436; 1,070 | 129; 497 | 359; 991 | 130; 474 | 425; 1,030 | 142; 580 |
| To `delivered` | 174; 614 | 249; 955 | 487; 1,230 | 178; 660 | 403; 1,160 | 181; 630 | 476; 1,200 | 217; 797 |
| The same within one area | 16; 18 | 31.2; 750 | 227; 665 | 26; 147 | 204; 755 | 29.7; 154 | 243; 627 | 35.5; 746 |
| Longest wait | 614 | 2,530 | 1,840 | 970 | 1,820 | 836 | 1,920 | 1,640 |
| The same as the hub fails | | 1,670 | 2,570 | 1,080 | 2,560 | 1,060 | 2,500 | 1,360 |
| As it returns | | 1,550 | 1,710 | 1,080 | 1,980 | 928 | 2,310 | 1,420 |
| Hubs finished after the phase: 50%, 90%, last | | 471, 897, 929 | 756, 977, 1,080 | 334, 501, 627 | 717, 905, 1,010 | 331, 497, 608 | 682, 938, 1,060 | 403, 522, 612 |
| Computing; kernel and sending; disk wait; stolen; idle, % | | 11; 16; 5; 5; 63 | 12; 17; 5; 4; 62 | 11; 15; 5; 4; 64 | 12; 17; 5; 5; 61 | 12; 16; 5; 4; 63 | 12; 18; 5; 7; 58 | 12; 16; 6; 7; 59 |
| CPU per message, ms: hubs; nodes | | 4.9; 5.2 | 5.9; 5.3 | 4.9; 5.1 | 5.9; 5.3 | 5.1; 5.3 | 6.0; 5.5 | 5.2; 5.6 |
| The last ones' machine: idle; stolen, % | | Hub 0's: 2; 44 | | 12; 53 | | 66; 1 | | 5; 44 |

The median is within twice the limit in the three runs, and 2.1 times it before the pause. The p99 holds in two runs of four. In the other two, the last messages belonged to a busy machine that lost 44% of its CPU time to its host and had 2 to 5% idle.
The first contacts are the last ones in nearly every run. In runs 2 and 3 the kill adds 110 and 220 ms to the longest wait, and the return 110 and 90 ms. The other two runs' longest waits came before their fault, so they do not show what it adds.

| Scenario, once each | Result |
|---|---|
| `hub-restore` | All delivered; `recovery_ms.p99` 820; the hubs peak at 2.9 GiB together |
| `emergency-rotations` | All delivered; `revocation_ms` p50 159, p99 199. The longest one-way path takes 150 ms, so the required 150 cannot hold on this network. |
| `cloned-identity` | 99.97% of `hot-spot` delivered; `mailbox_recovery_ms.max` 2,520. On such machines 0.2 missed its 99.5%. |
