# One node's highest rate

## Problem

One node should take 20,000 messages a second in and out, with a p99 under 250 ms. The goal is 50,000. Its thread spent 58 to 65 µs per message, against
[a roofline](cpu-per-message.md#roofline) of 11. Links and HTTP have since [left that thread](several-cores.md). This entry is about the machine itself.

## Method

Shortened copies of `scenarios/limits/hot-node-{in,out}-*.toml`: one node with 1,000 agents, 5,000 peers on five other hubs, uniform pairs and 1 KiB payloads. All processes shared 16 of 32 virtual cores,
while compilers kept the others full. Builds have no link-time optimization. Equal builds differ by up to 25% there, which exceeds any single change's gain.
So a change's gain is its share of the saturated thread's `perf` samples, before and after, from one profile each.

## What each change gained

| Change, by itself | Share before | After | Kept |
|---|---|---|---|
| A worker seals a large batch, while it waits for its confirmation anyway | 12.7% of the sender | 2.4% | Yes |
| A worker opens a large batch, before the checks and without replacing any | 9.3% of the recipient | 1.7% | Yes |
| The API computes the content digest and the message id | 5.9% of the sender | 0 | Yes |
| The previous memtable stays readable after its checkpoint, and a block's first lookup does not decode it | 6.7% of the sender, for pending rows in runs | under 2.4% | Yes |
| Payloads from 512 bytes are shared instead of copied | 3.6% of the recipient | 2.9% | Yes |
| No search for the row of a sender without unfinished messages; a batch's capacity is reserved | about 2% | not profiled | Yes |
| [Deleting a finished message's index entry](bounded-state.md) | 0 | **1.8%** | Yes, for the disk |
| The outbox's streams in a hash table, with indexes of 16-byte keys | about 10% of the sender | the same | No. `46acd20b` has a similar attempt. |
| Huge pages for both allocators, one run each | 58; 46 µs | 56; 55 µs | No |

A batch goes to a worker from about 50 envelopes on, so a nearly idle node runs the same steps as before, on one thread. We did not measure its cost again.

## Together

`b51ca85c` against the same with these changes, alternately, offered 25,000 a second in and 30,000 out. Every run passed the checker.

| | Before | After |
|---|---|---|
| Out: delivered per second | 22,100; 23,900; 19,400 | 28,200; 27,800; 22,700 |
| Out: µs on the machine's thread | 45; 41; 51 | 34; 35; 42 |
| Out: µs in the whole process | 63; 61; 72 | 63; 61; 77 |
| In: delivered per second | 18,000; 19,700; 18,500 | 18,900; 19,600; **16,600** |
| In: µs on the machine's thread | 54; 49; 53 | 48; 45; 52 |
| In: µs in the whole process | 74; 68; 71 | **78; 73; 83** |

**The total CPU time did not fall.** It moved to other cores, and the recipient's grew by about a tenth. The recipient also delivered no more, and its machine was idle for a tenth of the time.
Starting each burst with a small batch was meant to end that. With it and a later main, the node delivered 21,000 and 19,900 a second at 42 and 45 µs, alternating with 18,900 before and 18,600 after the changes above.
The machine still ran for only 88% of the time, so the idle time has another cause, which we have not found.

## Sharding's upper bound

The 1,000 recipients in one process or in four, with 1,250 senders and 50,000 messages a second offered. The four also split each sending node. One run each.

| Processes | Delivered per second | p99, ms | Each machine's thread |
|---|---|---|---|
| 1 | 23,600 | 8,040 | 92% busy |
| 4 | 46,900: all that was offered, counted until the last delivery | 319 | 51% busy |

Four machines therefore reach at least twice the rate, and their load suggests nearly four times. The nodes' total CPU time per message rose from 120 to 199 µs, since batches were smaller and there were more senders.
A node stays one machine, because standbys replicate one stream of commits. Several nodes give the same gain today.

## What stands in the way

**Cache misses.** A received message passes five stages: arrival, claim, offer, settlement and receipt. Together they make about 23 store calls and dozens of hash lookups, and thousands of other messages pass between two stages.

| Share of the saturated recipient's machine | |
|---|---|
| Hash table lookups of agents, pins, streams and accounts, none above 1.6% | 27% |
| Copies and comparisons, mostly first accesses to a row | 17% |
| The memtable and the filters | 12% |
| The allocator | 4% |
| Decoding rows | 4% |

Hashing, encryption and signatures are below 2% of that thread. Twice the rate needs either several machines per node, or one structure per message in flight that all stages reach by a pointer.

For the total, the largest untried item is the envelope's credentials. Each message and each receipt carries its sender's notice, and a first contact also its log, over three TLS hops.

## Wrong guesses

- **Rows that are decoded and encoded several times.** That is about 5% of the recipient. Finding the row costs more, and a cache of decoded rows would miss as often.
- **Batches of one per agent.** Signatures and reports are already per step. A state version per agent takes 4%.
- **Ordered maps.** Replacing them moved the misses into the hash table and its two indexes.
- **Fork and join inside a step** was our first design for sealing. It waits for workers that may have no core, so we built a pipeline instead.
