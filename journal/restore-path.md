# The restore path

## The problem

The first full run of `scenarios/hub-restore.toml` kept every promise, and took 8.3 s at p99 to recover on one machine and
17.3 s on another. The roofline is 0.8 s.

We expected the hub's main thread to be the limit. A system-wide profile showed that it ran for 0.8 s of a 4.7 s catch-up.
The scenario's ordinary traffic already takes five to six of the eight cores, because 700 processes each wake up with cold
caches for one message. The hub was one runnable thread among dozens, and 8,000 handshakes added to those just when it needed
the processor most. So the gains came from doing less, and doing it in a better order.

## What each change gains

Each row removes one change from the version that had all of them. The scenario is the restore, shortened to 45 s and without
key histories, on one 8-core virtual machine. Runs were made alternately, and each cell lists them.

| Version | Catch-up, s | `recovery_ms.p99`, s |
|---|---|---|
| All changes | 0.96, 1.08, 1.03 | 3.05, 3.65, 3.22 |
| Without: agents with waiting work log in first | 1.22, 1.30 | 5.87, 7.47 |
| Without: the calling thread verifies too, and merges while workers verify | 1.52, 1.70 | 4.27, 5.05 |
| Without: broadcast rotations are merged after the catch-up | 1.48, 1.48 | 4.04, 4.54 |
| Without: entries are cached by agent instead of by bucket | 0.99, 0.71 | 3.96, 3.30 |
| Without: SHA-256 cipher suites instead of SHA-384 | 1.16, 0.88 | 3.69, 3.03 |
| Idle agents' batches 300 ms apart instead of 125 ms | 0.95, 1.34 | 2.54, 4.32 |

The last three rows are within the noise. The cache stayed because it is less code, and because lookups in the old one were a
quarter of a cosigner's profile at 100,000 agents. The cipher suites stayed because SHA-512 was the largest item in the
handshake threads' profile. The batch interval is now 200 ms, chosen after the first of those two runs; the second does not
support the choice.

**Order of logins.** About 1,400 messages are affected, so most of the 8,000 agents have nothing waiting. The hub now tells
each node which agents have mail, and the node lets the rest follow over three seconds. This costs elsewhere: idle agents are
back later, and a node that crashes in that time is `unconfirmed`. It also needs nodes with many agents. For 8,000 separate
nodes, `zoweave-bench reconnect` measures what happens without it.

**Workers.** A parallel batch used to park its caller until the slowest worker had got a core. An event caches its own
verification, so workers now start at the end of a batch while the caller merges from the front, and nobody waits.

**Broadcast.** The restored hub got about half of its lost events from the broadcast before the catch-up delivered them. It
took them for new, and proposed each to five cosigners that had them.

aws-lc also spent 40 to 60 ms of each process's first handshake on collecting CPU jitter. The build now turns that off, and the
library is seeded by the operating system.

## 100,000 agents

The same scenario with 100,000 agents on the hub rotates 5,000 a second before the restore. Beside the background traffic the
machine manages about a fifth of that, and this showed a real flaw: an agent is detached while its rotation is unanswered, so
rotating faster than the hub can witness detached most of them. The restored hub then met up to 55,000 repeated rotations.

| Step, one run each | Catch-up, s | What the profile showed next |
|---|---|---|
| The first five changes above | 54.7 | The hub published the repeated rotations again, so every hub checked each for a fork. Catch-up got one reply per step. |
| The store without SQLite | 28.1 | The same. |
| Hold those rotations back, and give catch-up eight times the budget | 23.5 | Our mistake: the held rotations were polled twice a second, which took a third of the hub's time. |
| A fixed window of unanswered rotations per node, while one is over 1 s old | 13.5 | The window forgot a slow hub between two batches. |
| A window that halves on a late answer | 4.7 | The machine is still overloaded, and 30% of the messages expire. |

That last window counted 250 ms as late and could shrink to one. On a busy machine that is ordinary jitter, so it then
allowed 1 s and at least four. [Grants from the hub](rotation-path.md) have replaced it.

This case got worse before it got better: with none of the changes, one run caught up in 11.9 s. The machine
was faster during that run, and we did not separate the two causes.

With the 250 ms window, one run of the 8,000-agent restore took 5.3 s at p99. One of the large hub with only 8,000 rotations took
38 s, and four messages expired. The later runs of the large hub were all far better, but the machines were quieter too.

## What is left

With 100,000 agents, three quarters of the federation's messages pass through the one hub. Sampling its main thread showed it
runnable 93% of the time and running for 28%. Raising its priority to -10 changed nothing. The remedy is a cheaper message at
low rates, or a machine of its own for the hub, which is why [the figures](../docs/performance.md) include runs without the
background traffic.

Not tried: TLS session resumption, and batch verification of signatures. Resumption needs ticket keys that survive a restore.
Batch verification accepts a slightly different set of signatures than single verification, so two hubs could disagree on
whether an event is valid.

[catch-up-per-agent.md](catch-up-per-agent.md) continues from here, and replaces the batch timer.
