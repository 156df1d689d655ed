# Several cores

## Problem

A hub or node ran its state machine, TLS links and HTTP on one thread. Six hubs and six nodes on 8 cores should match NATS, at about 30,000 messages a second, and reached about 18,000.
One hub with 100,000 agents should carry 25,000 a second with a p99 under 250 ms. **Neither was shown here,** on a machine that was never quiet. `docs/performance.md` has the current figures.

These are two problems. The single hub has idle cores and one full thread. The twelve processes have too few cores, so further threads alone cannot help them.

## Roofline

Estimated per 1 KiB message, with warm caches and large batches. The nodes' figure is twice that of [cpu-per-message.md](cpu-per-message.md).

| Work | Limit, µs | Measured at 27,000/s |
|---|---|---|
| Two hubs each receive and send a message and a receipt: about 12 KB through TCP and AES-GCM | 6 | |
| Four routing decisions, with about three cache misses each | 2 | |
| Six members apply two or three reports: a lookup, a digest and up to two rows each | 6 | |
| **Hubs** | **14** | 66 to 74 |
| Nodes | 22 | 150 to 164 |
| The lab: random payloads, JSON, base64 and three records | 5 | 27 to 33 |
| **Sum, and the rate on 8 cores** | **41; 195,000/s** | 245 to 267; about 31,000/s |

Zipf traffic gives one node 42% of the messages, so its thread is a second limit: 50 µs per message allow 48,000/s, if it never waits for a core.

## Method

One virtual machine with 32 AMD EPYC cores, which builds and tests kept at a load of 50 to 190. The runs had 8 or 16 of those cores, but shared the L3 cache and the disk, and sometimes the cores.
They are 8 to 12 s of `benchmarks/six-hubs.toml` or `limits/hot-hub.toml`, with the checker, which found no violation. Builds have the `timing` profile.

**Only adjacent runs compare.** One design had a p99 of 387 ms at 32,000/s, and 25 minutes later 5,600 ms at 29,000/s. Threads waited for a core for a quarter of the time, while 10 to 30% of
their cores' time was idle. We suspect that Linux stops searching for an idle core when the cores of one cache are busy on average, and did not confirm it.

## Threads

| Design | Commit | Six hubs at 27,000/s: p50; p99, ms | Hubs; nodes, µs | Wake-ups |
|---|---|---|---|---|
| One thread | `e3821591` with `S1=9` | 136; 389 | 74; 159 | 0.42 |
| Every link on a thread pool | The same, with `MAX_INLINE_LINKS` and `MAX_INLINE_HUB_LINKS` at 0 | 154; 391 | 85; 155 | 0.89 |
| **The machine leaves the I/O thread under load** | `ae766fe3` | 144; 346 | 74; 164 | 0.52 |

All three pace their steps, and ran on a later commit with the same switches. On scarce cores they do not differ, except that the pool costs hubs 15% more. The gain is at the single hub:
at 25,000/s its machine takes 57 to 83% of a core and its I/O 34 to 45%, which one thread could not have done. A node's I/O thread takes 12 to 25% of the two.

Moving sockets between threads under load would need a handover in every link and HTTP connection. Moving the machine needs none: its driver is one future, and `placement.rs` only changes
the thread that polls it. Threads that are always separate (`S1=0 S2=0`) would add two wake-ups to each hop of a lone message, and forbid [inline syncs](inline-syncs.md). An early
version of that design had 0.79 wake-ups per message at 24,000/s, against 0.46.

**The relay on several threads was not built.** It is about a quarter of the busy hub's machine thread, so it could gain a third at most. Each decision reads sessions, views and
revocations, which would have to be shared or copied, outside the simulator's model.

## Pacing

A process steps whenever it has an input, so lightly loaded hubs spend their whole share of the cores on small batches, while the busiest node waits. At 18,000/s the hubs
needed 103 µs per message, and now 57 µs at 32,000/s. Each group of rows is from adjacent runs. A p99 of seconds means that some mail was sent after the
measured interval, so those rows understate the CPU time.

| Rate | Least interval between steps | p50; p99, ms | Hubs; nodes, µs | Syncs | Idle |
|---|---|---|---|---|---|
| 24,000 | None | 212; 2,700 | 83; 158 | 0.11 | 18% |
| | Up to 10 ms | 165; 535 | 76; 164 | 0.06 | 18% |
| | The same, and the thread sleeps instead of doing I/O | 143; 318 | 86; 165 | 0.09 | 15% |
| 27,000 | None | 176; 1,150 | 77; 162 | 0.09 | 10% |
| | Up to 10 ms | 144; 346 | 74; 164 | 0.06 | 10% |
| | Up to 20 ms, from half the wait on | 209; 855 | 60; 144 | 0.04 | 26% |
| | Up to 10 ms, with `SCHED_BATCH` | 143; 535 | 72; 163 | 0.06 | 12% |
| 32,000 | Up to 20 ms | 199; 387 | 57; 138 | 0.04 | 13% |
| | Up to 10 ms, on one thread | 266; 1,940 | 64; 144 | 0.04 | 6% |
| | Up to 10 ms; all processes stalled, probably on the disk | 3,660; 11,600 | | | 66% |
| 29,000, three seeds | Before all changes | 330 to 376; 5,360 to 8,060 | 67 to 70; 138 to 141 | 0.08 | 13 to 20% |
| | Up to 20 ms | 291 to 402; 5,620 to 6,060 | 62 to 63; 141 to 145 | 0.04 | 16 to 19% |
| | The same, only below 15% idle time (kept) | 340 to 434; 5,550 to 8,250 | 64 to 65; 140 to 145 | 0.06 | 14 to 17% |

The last group shows no gain in latency at all. The sleeping variant was worse in a second pair, with 4,070 against 1,560 ms, and would delay health checks.

Pacing costs latency, so `driver/load.rs` needs three conditions:

| Condition | Without it |
|---|---|
| The thread waits for a core for 20% of the time. | An idle machine would get slower for nothing. |
| It writes over 10,000 rows a second. | A client that waits for each answer would be slowed down until the process used a tenth of a core. This is reasoned, not measured. |
| Its cores are at most 15% idle. | The single hub had a p50 of 249 ms with a third of 16 cores idle, and in another pair 387 against 165 ms unpaced. |

## What each other change gained

| Change | Gain, one pair of runs each | Kept |
|---|---|---|
| Session log heads in hash tables, each with its digest; the batches of a frame share rows (`e0b2aa9c`) | Lookups and digests fell from about 15 to 13% of the hubs' samples, and the hubs from 69 to 66 µs. | Yes |
| The link's task encodes and frees frames | It moves a tenth of the busy hub's machine thread to its I/O thread. The total is unchanged. | Yes |
| The lab: mimalloc, foldhash, and no wake-up per message | 32 to 29 µs. It takes about 0.7 of the 8 cores. | Yes |
| A first pass over a frame's agents, so that cache misses overlap (`02899604`) | 4% of the busy hub's machine thread | No |
| Huge pages for mimalloc; for glibc too; and no trimming | Hubs and nodes: -7%; +1%; -7% | No: within the noise, and 30 MiB per process |

At 833/s, the handler's p50 was 7.3 and 7.1 ms before, and 6.4 and 9.7 ms after. Hubs and nodes took 4.26 and 4.21 ms per message, and then 4.14 and 4.64.
With all changes, `zoweave-bench memory` gave 13.7 KiB per connection, and 0.82 KiB per agent at a hub with 100,000. **Such a node took 2.33 KiB, against a limit of 2.28.**
The second thread is not the cause: in a simultaneous pair, the node took 2.39 KiB without it and 2.32 with it, and the hub 0.94 and 1.24.

## What stands in the way

- **Six hubs.** Two thirds of the CPU time is the nodes'. Near the limit, the busiest node's thread runs for 58% of the time and waits for a core for 24%. Its hub then reports congestion, and the senders'
  windows hold back mail for the few hottest recipients, which makes the whole p99: nearly all of it is `submit_delay_ms`, and the p50 stays near 300 ms.
  In one run of `zoweave-bench throughput --rate 24000`, that gave a p50 of 271 ms and a p99 of 15 s at 242 µs per message. NATS had 56 and 531 ms, at 207 µs.
  A hub reports congestion once a node's answers take 100 ms with 2 MiB in flight, which a node that keeps up can reach at about 10,000 messages a second.
  With the later congestion windows, two 10 s runs at 28,000/s had a p99 of 949 and 497 ms. With 300 ms in the hub's `Transmitter::is_congested`, the adjacent runs had **358 and 319 ms**.
  That change is the next step. It is not in the code, because its effect on other traffic during an overload is unmeasured.
- **The hubs' profile is flat,** and bound by cache misses: copies 9%, hash tables 9%, the allocator 7%, the memtable 5%. Every envelope also carries its sender's notice over three links.
- **One hub** delivered 25,000/s on 16 shared cores in all six runs, with a p99 of 501 to 958 ms. Its machine needs 23 to 33 µs per message, so 100,000/s would need several machines per hub.
  Before the last changes, the relay had 24% of that thread, lookups 18%, applying batches 15% and taking reports 14%. The nodes need 300 µs per message here, twice as much as with 10,000 agents.
- **A lone message** is unchanged, at 15 syncs, 46 frames and about 90 wake-ups. No function of ours has 1% of its samples. By count, sending to the spare followers once a second instead of
  four times would save one of those syncs, and counters inside batches another, so neither was tried.

## Wrong guesses

- **That threads would raise the rate on 8 cores.** They only add wake-ups there.
- **That waiting for a core means that none is idle.** The first controller relied on it.
