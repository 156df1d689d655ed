# Machines that are short of CPU time

## Problem

On 125 machines, 0.3 collapsed twice: on a machine that lost half of its CPU time, and at the restored hub with 100,000 agents. [An earlier attempt](overload.md#a-starved-machine) reproduced neither.
On saturated machines with 2 cores, the tail [seemed worse than in 0.3](main-job.md), and hubs handed over without a fault.

## Method

One virtual machine, whose other work kept its load at 70 to 300. The runs had 8 cores at a high priority, and builds had the `timing` profile. Each figure is one run, and every run passed the checker.
The starved hubs and nodes shared one core, which everything else left. They were also stopped together for random times, or competed with spinning threads.
"Before" is `077428df`. Waits are to `delivered` unless noted.

## The slow machine

8 hubs with 16 nodes exchange 340 first contacts a second with 92 healthy hubs. Unconstrained, they use 1.0 to 1.3 cores.

| They get | Build | Incoming mail: p50; p99, s | Changes to a tunnel | Other hubs took a group over |
|---|---|---|---|---|
| 40% of a core, in pauses of about 1.8 s | 0.3 | **4.0; 21** | 43 or more | 19 times |
| | With the slowness changes below | 1.0; 3.4 | 19 | 10 |
| | The same, on a busier host | 2.1; 11.4 | 71 | |
| | Right after that run, with delayed handshakes | 2.0; 8.5 | **0** | |
| 25% of a core, in pauses of about 0.2 s | 0.3 | 2.0; 18 | 100 | 1 |
| | Before | 1.1; 27, and 0.9; 16 | 8 in the first | 6; 7 |

**Long pauses collapse 0.3.** Its groups go back and forth, and each change makes 2,500 agents per node log in. Its median rose from 1.9 to 8 s within the run. Now it does not grow.
The last rows are a plain overload: the nodes need about 0.5 ms per first contact however large their batches are, which is all that they got.

What remained was the races. A pause stalls every link that carries something, and each peer then makes up to four attempts: 48 through tunnels and 15 direct ones a second.

| Option | Result |
|---|---|
| Race later if TCP has acknowledged everything | Not built. A proxy that discards bytes does so too, and broken paths would take longer. |
| Remember a peer's stalls | Already there. It does little with many peers, each of which sees a stall rarely. |
| **After its own pause, a hub delays new handshakes, and omits those whose client has left** | Chosen. No tunnel won any more. A dial that waited through a pause waits a quarter longer. |
| **Back off when the winners of two races in a row stall within 5 s** | Chosen, after saturated hubs on 25 machines had changed their route once a second. Only the simulator has checked it, and we did not find why those links stalled. |

## The restored large hub

100,000 agents on 40 nodes and their hub had 60% of two cores, and wanted 1.9. They sent and received 420 messages a second each, and the hub was restored for 5 s.
**Neither build collapsed:** the p99 was 1.5 s with 0.3, and 1.4 s with an early build of this work. The 1,000 peers, the 50 other restores and the 208 rotations a second of the real case were missing.

The throttled hub did fail back, and handed over again 3 s later, and the p99 of the next 12 s reached 3.1 s. It probably passed a survey while its catch-up slowed the other members.
A failback now needs the hub's pauses to be within twice the others' delay, instead of five times.

## A hub that never pauses

With 30 spinning threads on their core, four hubs waited 40 times as long as they ran. Two handed over, after 5 and 18 s, and blamed their disks. The other two never did.
The scheduler wakes the pause detector promptly, and the long steps counted as load.

| Measure of the waits for a core | Result |
|---|---|
| Their sum, as a pause | Not built. It grows with the load, so a group on one saturated machine would go round its members. |
| That sum, if the mean wait is 10 ms | Built. Short waits after syncs dilute the mean, and a handover took 3 to 7 s. |
| **Waits divided by run time, times 10 ms** | Chosen. All four hubs of `limits/starved-hubs.toml` handed over within 3 s in three runs, and within about 5 s in two. Without it they did so later or never. |

From 5 s after that scenario's fault on, the handler's p99 was 29 ms, against 1,050 ms without the measure. The one passing run is the only one of its final version.

**A handover has a price when the nodes are starved too.** Each node then resumes 2,500 agents, which took over a second on a fiftieth of a core. That run's p99 was 2.3 s, against 0.8 s for 0.3, which never handed over.
This is the one case in which we found a worse tail than 0.3's. It may explain the runs on 40 machines too: time that a host takes counts as pauses, and hub 0's machine lost up to 28%.

## Three starved cosigners

`limits/starved-cosigners` is the scenario's original form, in which one peer has three of the four starved hubs as cosigners. **It does not pass.** Every message was delivered and no promise broke, but the handler's p99 was 232, 1,280, 1,900
and 158 ms, against the bound of 150. `starved-hubs` had 36 ms just before the last of those runs. All ran at `8b39fbbc` on 8 cores of a busy machine.

That peer's confirmations need four of six members, and so one starved hub. A handover cannot help, since it changes only the primary. The group would have to replace a cosigner, which only an operator can.

## Saturated machines

10 hubs and 167 nodes at 260 messages a second want 2.8 cores. Their handler's p50 and p99 on 3 cores were 58 and 169 ms with 0.3, and 19 and 110 before. On 2 cores they were 1.8 and 3.5 s, against 1.3 and 2.7.

| Change, in simultaneous runs on shared cores | Handler's p99, ms, without; with | Kept |
|---|---|---|
| Steps are spaced from 150 inputs a second on, on separate cores | 1,400; 1,440, and 1,100; 988 | No |
| Syncs stay inline while that costs less than the measured wake-ups | 685; 634, and 495; 369, and 268; 197 | Yes |
| And the standby thread takes over after 50 ms instead of 10 | 634; 679, and 369; 429, and 197; 161. The p50 fell in all three, and nodes took up to 6% less CPU time. | Yes, scaled by the wake-up delay |
| Syncs are inline although inputs wait | 634; 642, and 369; 428 | No |

## Wrong guesses

- **That a starved process with light traffic never batches.** Waiting for a core already spaces its steps: the hubs above made 0.6 to 3 syncs per message instead of 9. Nodes with a message a second have nothing to batch.
- **That the product was still slow after the handovers.** First the healthy processes were woken on the starved core, then the lab's spinning threads held a lock, and some peers had three starved cosigners, which no majority avoids.

## Left

- A follower does little, so the scheduler serves it promptly. A hub on a contended core therefore returns after its hold, and hands over again, with a hold that doubles.
- Surveys, counters and test rounds do not shrink with starvation. They are over half of a starved follower's frames.
