# The CPU time of a message

## Problem

One node should take 20,000 messages a second in and out, and a lone message should cost 30% less than in 0.3. **Both are missed.** A saturated node needs
about a quarter less, and a lone message 4 to 5% more. [Inline syncs](inline-syncs.md) have their own entry.

## Roofline

Estimated for a 1 KiB message with an idempotency key at its sender, from the profile's rates for the primitives, with warm caches and large batches.

| Work | µs |
|---|---|
| BLAKE3 over the payload twice, for the content digest and the signed leaf, and over a notice | 5 |
| AES-GCM for the envelope and for TLS | 1 |
| JSON and base64 | 1 |
| About ten row writes and six reads | 2 |
| Copies, the log's checksum and the kernel's TCP | 2 |
| **Sum** | **11** |

The main thread takes 52 to 67 µs. A lone message's limit is its wake-ups and syncs instead: 13.6 syncs of 110 µs and 39 frames with a wake-up of 27 µs are 2.5 ms, against 9.7 ms.

## Method

One virtual machine with 32 AMD EPYC cores, which other work kept at a load of 25 to 700. Builds have no link-time optimization across crates.

- **Lone:** 8 hubs, 32 nodes and 100 messages a second. The builds run at the same time. Two equal builds differ by 2%.
- **Saturated:** one pair of nodes with 1,250 agents each, Zipf traffic, 6,000 messages a second per build. All builds' senders share **one** core, and all recipients another,
  so each is overloaded under the same conditions. Equal builds differ by up to 9%, usually by 2%.

Two other methods failed. On separate cores, the order of three builds changed from run to run. Below saturation, a cheaper build makes smaller batches, and spends its gain on more steps.

## What each change gained

Saturated figures are the main thread's time per message. Each figure is one run.

| Change, by itself | Sender | Recipient | Lone: hubs; nodes | Kept |
|---|---|---|---|---|
| Writes are encoded once, and a table's rows share a buffer (`b3c17b2e`), on separate cores | -7, -13% | +2, -11% | -3%; -3% | Yes |
| That, and identifiers that compare and hash by words (`7e1ce4bc`) | -15, -15% | -13, -13% | | Yes |
| About 20 of 50 allocations removed (`e3a034fa`) | +6, -1% | +3, 0% | | Yes, but no measurable gain |
| Key prefixes for partitions and sorting (`1c8031c1`); hash tables for streams and names, and one version per transmission (`46acd20b`) | -6, +6% | +1, +9% | | Not the hash tables |
| mimalloc for blocks up to 4 KiB (`c212ea83`) | -8, -3% | -9, -7% | -3%; +2% | Yes |
| mimalloc for all blocks, preloaded | -12, -10% | -9, -9% | -1%; +3% | No: see below |
| The same with huge pages | -14, -21% | -15, -21% | -3%; -1% | No: 30 MiB per small node |
| glibc with huge pages and no trimming | -2, -4% | +1, +3% | | No |
| 128 kB of envelopes per step instead of 1 MiB, to fit the L2 cache | +14, +27% | +15, +15% | | No |
| 4 MB per step | -5, -6% | +4, 0% | | No: steps get four times as long |
| The code in 2 MiB pages, through `MADV_COLLAPSE` | | | -2, -4%; -3, -5% | No: 26 MiB stay resident, and addresses lose 9 random bits |

## The allocator's memory

`zoweave-bench memory`, one run each. The requirement is the documented figure of 0.2 plus 20%.

| | Limit | glibc | mimalloc, collected every 5 s | Only small blocks | And the workers collect too |
|---|---|---|---|---|---|
| Empty hub, MiB | | 7.5 | 8.7 | 8.7 | 8.1 |
| KiB per connection | 15.2 | 13.0 | 14.3 | 14.0 | 13.8 |
| Hub, KiB per agent with 20,000; 100,000 | 3.1; 1.56 | 1.43; 0.85 | 2.59; 1.38 | 1.58; 1.13 | 1.34; 0.97 |
| Node | 3.36; 2.28 | 2.51; 2.15 | **3.42; 2.47** | 3.19; **2.48** | 2.67; 1.94 |
| Peak of 32 small nodes, MiB | | 205 | 257; 361 without collecting | 225 | 211 |
| Peak of their 8 hubs | | 196 to 204 | 334 | 231 | 207 to 268, with the quorum log |

The excess was in the heaps of the 32 signature workers. The main thread frees their results, and mimalloc releases a page only on its owner's thread.
The columns for glibc and for plain mimalloc also have the hash table of names, at about 0.07 KiB per agent.

## Against 0.3

At `c212ea83`, which also has the quorum log and the other changes since 0.3.

| | 0.3 | Now |
|---|---|---|
| Saturated sender; recipient, µs | 85, 93; 82, 88 | 66, 67; 63, 64 |
| Both hubs of that pair, µs | 75, 82 | 53, 54 |
| 20,000/s offered from 5,000 agents to one node: its main thread, µs; delivered per second | 91; 6,800 | 66; 12,800 |
| The same from one node | 71, 80; 11,300, 8,800 | 59, 59, 56; 9,300, 13,400, 10,200 |
| Lone, ms: hubs; nodes | 5.34; 3.98 | **5.61; 4.13** |
| Lone, syncs: hubs; nodes | at least 7.2; 4.2 | 9.1; 4.5 |

The delivered rates say little: in the last two runs the sender's thread waited for a core for 21 and 42% of the time. With a core of its own, these costs
mean 15,000 to 18,000 messages a second. On 8 cores that other work also used, six hubs at 833/s had a handler p50 of 37 and 24 ms, against 6.2 and 6.4 ms for NATS.

## What stands in the way

**Saturated,** the profile is flat and bound by cache misses. Before mimalloc, the sender's largest items were the allocator with 14%, hash table lookups with 13%,
BLAKE3 with 10%, copying with 8% and the memtable with 5%. A further third needs other cores for hashing, sealing and JSON, or rows that stay decoded while a message is in flight.

**Lone,** a hub's samples are 20% log writes and syncs, 14% socket calls, 8% `epoll_wait` and 6% hand-offs to the log's thread. The whole state machine has 19%. Nearly all of that is per frame or per
sync, so only fewer of those can gain 30%. Each batch now goes to every follower at once, although a majority suffices.

## Wrong guesses

- **Counting allocations.** Small blocks that are freed at once come from glibc's thread cache, and cost nearly nothing. The expensive ones were probably those above 1 KiB.
  A thread cache of 1,000 blocks per size gained nothing either.
- **A working set that fits the cache.** Smaller steps lost more in per-step work and smaller signature batches than they gained.
