# Storage: SQLite, a segment log, or sorted runs

## The problem

A hub must queue a million envelopes with bounded memory, start at once with all of them on disk, and be
copied while it runs. A node writes about twenty rows for each message. Most are deleted within
milliseconds, but the outcome stays for a day under a random id. Each acknowledgement waits for a sync.

## Why the machines see an ordered key-value store

The hub and the node are state machines without I/O, and the simulator runs the same code as the server.
`get`, `put`, `delete` and `scan` on typed tables are the smallest interface that serves both.

- The simulator's disk is a `BTreeMap`. A backup is a clone of it, and a power failure drops a suffix of
  batches. With SQL, each of thousands of simulated processes would need a database.
- A step reads its own writes and returns them as one batch, so the next step runs while the last one
  syncs. An SQL connection is busy during its commit.
- Every query is a point read or a bounded range, and its cost is visible at the call.
- The engine can change. It did so twice, and no line of the hub or the node changed.

The price is that each secondary index is a table that its owner maintains.

## The designs

| | Design | Commit |
|---|---|---|
| A | Mailboxes as an SQLite table with three indexes. Benchmark only. | `44cf321` |
| B | The key-value interface on SQLite, in checksummed blocks, one transaction per commit | parent of `af22291` |
| C | B behind a redo log and a memtable, with background checkpoints | `af22291` |
| D | Mailboxes in a segment log, with every index in memory. Benchmark only, and without compaction, so its figures are a bound. | `44cf321` |
| E | C's redo log, with immutable sorted runs instead of SQLite. Large values are stored apart from their keys. | `55bbfe4` |

`cargo run --release -p zoweave-runtime --example store_benchmark`, on one virtual machine with 4 AMD EPYC
cores and ext4. Envelopes have 1,536 bytes and go to 8,000 mailboxes with a Zipf distribution. The designs
ran alternately, two to four times each, and each case starts with a cold page cache.

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Queue and deliver, 1 per commit, thousand/s | 3.0-3.9 | 1.8-2.0 | 2.5-3.5 | 2.6-4.6 | 2.6-3.4 |
| The same, 250 per commit | 41 | 12-13 | 31-40 | 73-198 | 47-60 |
| The same with 16 MiB envelopes, per second | 10-11 | 7-8 | 10-14 | 28-48 | 35-42 |
| Queue 1,000,000, thousand/s | 13 | 8.4-8.6 | 18-22 | 138-178 | 83-90 |
| KiB written for each | 20 | 18 | 12 | 1.6 | 5.6 |
| Drain them, thousand/s | 8.3-8.4 | 5.2-5.8 | 13-14 | 120-157 | 26-31 |
| Slowest commit of the drain, ms | 89-93 | 120-136 | **2,500-3,400** | 15-19 | 48-108 |
| Peak memory of the drain, MiB | 38 | 10 | 110-117 | 151 | 100-116 |
| Start with 1,000,000, ms | 2-4 | 2-5 | 38-80 | **2,900-3,600** | 63-78 |
| Backup, s | 15-16 | 17-22 | 17-21 | 6.2-7.3, unverified | 8.1-10 |
| Disk when full, and at the end of the drain, GiB | 2.0, 2.0 | 2.1, 2.1 | 2.2, 2.1 | 1.5, 0.05 | 1.7, 0.1-0.3 |
| Add a node's outcome records, thousand/s | 25-28 | 19-20 | 63-75 | 243-450 | 241-318 |
| Peak memory with 3,000,000 of them, MiB | | | | **345** | 45-53 |

The outcome case stops after 20 s, so A, B and C were measured on smaller stores than D and E.

## The choice: E

D is the fastest while it runs. But its start time and its memory grow with the data: 3 s per million
envelopes, in front of a recovery whose whole goal is 1.5 s, and about 120 bytes for each outcome of the last
day. Restarts with a large backlog are no rare case, since an outage causes both. It would also need a second
store for everything that is not a mailbox, and a commit that spans the two.

A B-tree rewrites a page for each random key, and message ids are random. C only defers that work. Under a
backlog its checkpoints fall behind, and then it stops all commits for seconds, key traffic included. None of
A to C returns disk space, so a hub that once filled its disk would stay full.

E writes sequentially, answers a lookup of an absent id from Bloom filters, and keeps only bounded caches and
one index entry per 2,048 rows in memory. It costs about 900 lines of our own in place of a [library](#fjall).

What E costs elsewhere:

- A compaction needs free space for the keys that it merges. [The ledger](disk-ledger.md) reserves it.
- Deleted rows stay in their files until a compaction, which starts once three eighths of a run are deleted.
- A drain from a cold cache reads each envelope separately. D's figure includes a start that reads all
  segments sequentially.

## fjall

Commit `5bb6cbd` puts fjall 3.1.14 behind the same interface, with 16 MiB memtables, no compression, and our cache of empty ranges. Its
commits ran on the caller's thread, which favors it. These are single runs of `store_benchmark` on 8 cores, within fifteen minutes. The
drain and the outcomes of the last column overlapped a build.

| | E | fjall, one keyspace | One keyspace per table | The same, with values among the keys |
|---|---|---|---|---|
| Queue and deliver, 1 per commit, thousand/s | 3.8 | 3.0 | 3.0 | 3.1 |
| The same, 250 per commit | 71 | 21 | 22 | 21 |
| Its CPU per envelope, µs, and its slowest commit, ms | 16, 13 | 51, 64 | 49, 144 | 50, 184 |
| The same with 16 MiB envelopes, per second | 49 | 21 | 22 | 18 |
| Queue 1,000,000, thousand/s | 156 | 43 | 42 | 40 |
| Start with 1,000,000, ms | 84 | 193 | 465 | 421 |
| Drain them, thousand/s | 36 | 22 | 20 | 16 |
| Slowest commit of the drain, ms | 35 | **225** | **312** | 334 |
| Peak memory of the drain, MiB | 94 | 165 | 228 | 232 |
| Disk at the end of the drain, MiB | 351 | 953 | **1,629** | **1,607** |
| Add outcome records, thousand/s | 328 | 94 | 106 | 53 |

The first attempt queued only 6,200 a second. Pinning the filters and indexes of all levels gave the figures above, at the price of memory that grows
with the store. That attempt also had the best single commits, 4,000 a second, so we count that row as equal.

E stays. fjall loses on the relay rate, the slowest commit and memory. Its source also shows that a failed write poisons the database, where
E waits for space. And E's reader would have had to stay for old backups.

## The simulated file system

The store's files are behind a trait, and its threads only run tasks, so the simulator can run the same code. The model keeps any subset of
the unsynced sectors and names at a power loss, fails any operation, and lets a failed sync drop its data. It found no lost commit in 3,000
seeds of the store alone. To see what it can find, we removed one safeguard at a time:

| Removed | First failing seed |
|---|---|
| The sync of a commit, a segment, the manifest, or the manifest's name | 0 |
| Writing the last record again at the start | 1 |
| The sync of a segment's name | 3 |
| The sync of a new generation's header | 38 |
| The sync of the names at the start | 59 |
| The sync after the log grows | None of 1,000; seed 11 once values were eight times as large |
| Keeping new segments after a failed rename | None of 1,000; seed 0 once a single operation could fail without a crash |

## Damaged payloads

Any failed checksum used to stop the process. A damaged payload then stopped it again at each start, until the operator discarded the
whole store. Payloads are now read through `get_deferred`, whose caller drops or fails that one message. Two more readers had to
change: a compaction that moves the value, and the start, which read the last payload only for its key. Damage to keys still stops the process,
because a missing row could make a handler run twice.

## The review of the redo log

C was merged without a review. Its torn-record handling, sync order and directory syncs were right. These were
not:

| Finding | Fix |
|---|---|
| If the older of the two log files lost its last records, recovery applied the newer file anyway. The result was a state that never existed. A plain copy of a running store can do that. | Each header has its predecessor's length. |
| A block's checksum proved that the block was intact, but not that it was current. A lost write or a plain copy could mix old and new blocks. | Each pointer carries its target's checksum, from the manifest down. |
| Damage that destroyed every later record marker looked like a torn tail, and the store opened at an earlier commit. Reading the code missed this. A repair test found it, once damage to SQLite's file no longer hid it. | The header has a length that the records must reach. It is updated every 64 records and at a graceful stop. |
| A read between two steps held a database snapshot that could outlive the memtable which covered it. The driver made no such read. | Runs and memtables are swapped together. |

The loss of the last 64 records after a crash is still not detected if all their markers are destroyed too.
That is a rollback to an earlier commit, which the protocol treats like any restore.

The tests in `crates/runtime/tests/runtime/disk_store` compare random operation sequences with a model, apply
every subset of a torn record's sectors, rebuild each stage of a checkpoint and a compaction, and combine
files from different times. The last one fails without the first fix above. The model test passed 2,000 cases. We also cut a virtual machine's
power twice while a node accepted messages, with checkpoints and compactions under way. All 471,400
acknowledged messages were there afterwards.

## Allocations

With E, the allocator was the largest item in a busy node's profile. Each write made up to five allocations,
which other threads freed. Keys and small values now come from an arena of 16 KiB chunks. Queueing an
envelope fell from 18-21 to 12-15 µs of CPU, and the rate rose from 83-90 to 100-133 thousand a second. A
replaced value now keeps its memory until the checkpoint, and counts towards the memtable's limit.

## Wrong guesses

- **The kernel reported 550 KiB written for each 2 KiB commit.** We blamed large page-cache folios, from
  zeroing the log 2 MiB at a time. Zeroing in 4, 16 or 64 KiB pieces left a synced write at 144 to 188 µs,
  against 124 to 155 µs. The figure appears to be accounting only.
- **`O_DIRECT` with `O_DSYNC`** took 116 to 164 µs in the same test. That is within the noise, and it needs
  aligned buffers and does not work on every file system. Not adopted.
- **Weighing runs by their bytes.** Deleting one 16 MiB payload then outweighed all the keys of a node, and
  each such message rewrote them. A key byte now weighs eight value bytes. Compaction fell from 14% to 6% of
  the busy CPU time in `zoweave-bench payloads`, in one run each; the second also had the arena.
