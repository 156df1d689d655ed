# Syncs on the machine's thread

## Problem

A lone message causes 13 syncs. Each was handed to the log's thread and back. In a profile of eight hubs, those two wake-ups took about 13% of the samples,
and the sync itself 17%. Three of ten wake-ups of a hub's main thread only released the outputs of a finished sync.

## What one sync costs

A C loop sleeps 5 ms, writes 400 bytes and makes them durable. All variants ran at the same time, twice, on a virtual machine with 32 cores and ext4 without a journal.
The loop alone takes 27 µs of CPU time and one sleep.

| Variant | CPU, µs | Latency p50, µs | Sleeps |
|---|---|---|---|
| A log thread, in a file that was zeroed in writes of 4 KiB | 211, 191 | 424, 398 | 6 |
| The same, zeroed in writes of 16 KiB; 64 KiB | 218, 192; 218, 200 | 448, 407; 430, 408 | 6 |
| The same, zeroed in one write of 2 MiB | 274, 249 | 480, 445 | 6 |
| The first row without the next record's marker | 210, 183 | 423, 394 | 6 |
| A log thread with `O_DIRECT` and `O_DSYNC` | 197, 188 | 415, 395 | 6 |
| Linux AIO with those flags, and an eventfd | 107, 87, without the kernel's worker | 433, 332 | 2, and the worker's |
| **On the calling thread** | **141, 127** | **303, 282** | **4** |

AIO only moves the sync to a kernel thread, whose time the process is not charged. The log now grows in writes of 32 KiB, which avoids the third row's large folios.

One of a sync's three requests writes the inode, because the write changed its modification time and this file system has no journal. No flag prevents that.
`sync_file_range` would, but it makes nothing durable on a copy-on-write file system.

## The design

Syncing on the machine's thread [was rejected twice](hub-wake-ups.md), because a stalled disk would stop the keepalives. The standby thread of `863e50be` solved that,
but gained nothing. It synced inline only while the log was 90% idle, whatever a sync took, and even while the machine had other work. The new rules are:

- The machine has no other work, the log's thread has no task, and at most 32 KiB are unsynced. A busy process therefore never blocks.
- Recent syncs, wherever they ran, would have delayed the average input by at most 125 µs, which is what the two wake-ups cost in latency.
  That allows syncs of 0.4 ms for 62% of the time, and syncs of 4 ms for 6%.
- If a sync takes over 10 ms, a timer wakes the standby thread, which runs the links, timers and steps. Only the stop signal waits for that sync.

## Results

Eight hubs and 32 nodes with 100 messages a second, beside the build without the change. The machine was overloaded, so syncs took several milliseconds, and
hubs almost never synced inline.

| Variant | Hub CPU | Node CPU |
|---|---|---|
| Every sync inline, as an upper bound; it also makes batches larger | -17% | -10% |
| The rules above | -5, -2% | -9, -5% |

The handler's p50 did not change, and its p99 was 93 against 78 ms, and 89 against 97 ms. The gain for hubs on an idle machine was not measured.

With `strace` delaying each sync of a running node by 3 s, the first one blocked the main thread and the later ones the log's thread. The slowest of 60 requests
for `/healthz` meanwhile took 11 ms.
