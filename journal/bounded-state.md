# Bounding a busy node's state

## Problem

A node keeps a record of each message for its lifetime, a day by default. At 1,000 messages a second that was about 40 GB on two nodes and two hubs.
A node's memory also seemed to grow by 25 bytes per message.

## Disk

One pair of nodes with 1,000 agents each, uniform pairs, 500,000 messages with idempotency keys. The figures are the segments' bytes per message, from one run each at the same time.

| | Before (`b51ca85c`) | Now | A day at 1,000/s, GB |
|---|---|---|---|
| Sender | 184 | 113 | 15.9, now 9.8 |
| Recipient | 234 | 122 | 20.2, now 10.5 |
| Each hub of the recipient's group | 49 | 49 | at most 4.2; an agent has at most 32,768 claims |

| Change, by itself, from the encodings | Sender | Recipient |
|---|---|---|
| Times as offsets, a send id stored once, and a number for the sender's hub | -17 | -54 |
| No entry in the expiry index | -54 | -52 |

Most of the rest is random: the message id, the peer's identifier, the send id and the content digest take 72 bytes. A recipient saves 32 of them when a pair of agents repeats.

**The index.** Beyond 65,536 records, a finished message's entry is deleted, usually before it reaches a run. A pass over the records then runs eight times per `message_ttl`
(`messaging/retention_scan.rs`). It reads sequentially, where the index read one random block per deletion. A smaller store keeps the index, which is exact and needs no wake-up.
Unfinished messages always have an entry, so no failure is late. The price is eight decodings per record, and up to a quarter more retention.

| Not built | Why |
|---|---|
| An index entry per agent and period | An agent with mixed lifetimes would have all its records read for each short one. |
| Compressing blocks | It cannot shrink the random bytes, or remove the index. |
| Dropping the recipient from the sender's record | We took it for unused. `GET` of a finished message returns it. |

## Memory and latency

`scenarios/limits/soak.toml` runs for two hours. Before [that run](#two-hours) we ran 168 s of it with 3 hubs, 3 nodes, 6,000 messages a second and a `message_ttl` of 40 s, on 8 cores.
Records last at least 10 minutes, so that build had 40 s in `MIN_RETENTION`, `MIN_OUTCOME_RETENTION` and `MIN_LIFETIME`. Sizes are peaks in MiB, summed over the processes.

| From second | 0 | 28 | 56 | 70 | 98 | 112 | 126 | 154 |
|---|---|---|---|---|---|---|---|---|
| Nodes: memory | 129 | 197 | 229 | 226 | 245 | 227 | 226 | 242 |
| Nodes: disk | 231 | 282 | 313 | 304 | 289 | 312 | 295 | 318 |
| Hubs: memory | 80 | 88 | **202** | 109 | 112 | **415** | 169 | 151 |
| Hubs: disk | 97 | 120 | 157 | 152 | 178 | 182 | 158 | 177 |
| p50; p99, ms | 27; 73 | 22; 47 | 27; 95 | 22; 56 | 28; 80 | 30; **240** | 33; 130 | 29; 67 |

The nodes are flat: both growth factors are 1.00. We changed nothing for their memory. The earlier 25 bytes per message were probably bounded caches that were filling, such as 16 MiB of filters.
By the code, only the runs' lists of partitions grow with the store, at 0.1% of it.

**The hubs failed the scenario's bounds,** with 1.67 for memory and 1.57 for the p99. Their peaks come once a minute. `drop_expired_claims` deleted a minute's claims as fast as the budget allowed.
It now gives each agent a turn within the minute. The same run then had no peaks: at most 146 MiB and a p99 of 93 ms, whose growth was 1.00. The hubs' memory **still grew by a factor of 1.27,** against a bound of 1.1.
The run is too short to tell a cache that fills from a leak.

## Two hours

The whole scenario passed at `8b39fbbc`, on 6 cores of its own: 21,600,483 messages, all delivered. Every 5 s we evicted the stores from the page cache with `posix_fadvise`.
In samples before an eviction, 0.2 to 1.3 GiB of the run's files were cached, and the stores had about 3.5 GiB. The growth factors were 0.94 to 1.00 for memory and disk, so the hubs' growth above was a cache that filled.

| From minute | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Hubs: memory, MiB | 490 | 389 | 479 | 456 | 492 | 470 | 647 | 482 | 484 | 476 | 525 | 480 |
| Nodes: memory, MiB | 691 | 577 | 807 | 663 | 664 | 622 | 893 | 648 | 652 | 677 | 784 | 628 |
| Both: disk, GiB | 1.6 | 2.5 | 3.6 | 3.5 | 3.4 | 3.7 | 3.8 | 3.5 | 3.4 | 3.5 | 3.7 | 3.4 |
| p50, ms | 390 | 72 | 130 | 70 | 170 | 76 | 76 | 62 | 78 | 74 | 800 | 73 |
| p99, s | 20 | 2.3 | 8.9 | 2.4 | 2.1 | 0.77 | 7.2 | 0.32 | 0.95 | 1.4 | 5.5 | 0.22 |

The machine's other cores and its one disk served builds and tests, at load averages of up to 500. The longest wait was 70 s. So the run does not show a flat latency, only one without a trend.

## What stands in the way

- The latency of a long run on a quiet disk is unmeasured. Beyond 8 million rows, each new message also reads filters from the file, on the machine's thread.
- The migration rewrites every record before the node starts. Its time on a day's store is unmeasured.
