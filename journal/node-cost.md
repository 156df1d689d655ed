# What a lone message costs its two nodes

## Method

One virtual machine with 8 AMD EPYC cores. One build's cost drifted between 4.3 and 5.3 ms within minutes, so only federations that ran
**at the same time** are compared, three or four in a run. The builds had fat link-time optimization unless a row says otherwise.

| Workload | Hubs, nodes, agents | Messages a second |
|---|---|---|
| Mixed: Zipf senders and recipients without earlier pins, so mostly first contacts | 8, 96, 9,000 | 130 |
| Repeated pairs | 8, 24, 24 | 170 |
| Steady: as mixed, with `message_ttl = "8s"`, so that records expire during the run | 8, 96, 9,000 | 130 |
| Profile: as mixed, alone on the machine | 40, 680, 60,000 | 833 |

## Where the time was

The profile had 4.9 ms per message: 1.8 in the kernel, 0.5 in public-key arithmetic, and 2.6 in our code and its libraries. At a high
rate a whole message takes about a tenth of that, so we attribute it to cache misses. A message caused 11 wake-ups of the machines' threads, 15 of
the log threads, 3.9 syncs and 77 system calls.

## What each change gained

| Change, by itself | Node CPU | Kept |
|---|---|---|
| [Receipt tokens](receipt-tokens.md) | Mixed -5.6, -8.8%; repeated -4.2% | Yes |
| One `statx` per API call instead of reading the token's file | Mixed -1.5, -4.4%; repeated -2.5% | Yes |
| A checkpoint after 1 MiB or 10 minutes, instead of 256 KiB or one minute | Mixed -6.0, -4.4%; an upper bound, since few nodes reach either in 30 s | Only the size. With 5 minutes, a drained disk got its space back too late. |
| Records of finished messages are pruned in batches | All four changes, without link-time optimization: mixed -12%, steady -16% | Yes |
| The 1,345 sampled functions placed together by the linker | -2.2, -1.3% | No |
| The code in 2 MiB pages, through `MADV_COLLAPSE` | -3.9%; with the ordering -4.9, -3.7% | No: it keeps all 16 MiB of code resident, and an empty hub uses 7 MiB. |

The Python and TypeScript consumers sent the next poll and the acknowledgement in separate writes, for 50 of 50 messages. They now share
one, for 49 and 50 of 50.

## Against release 0.1

The required 0.85 times is **missed**. "After" also has the driver's and the links' changes of the same day. One run each.

| Node CPU per message | 0.1, ms | Before | After |
|---|---|---|---|
| Mixed | 4.10 | 1.15 times | 0.98 times |
| Repeated pairs | 2.74 | 1.09 | 1.00 |
| Steady | 4.41 | 1.15 | 0.91 |
| Not tuned on: 16 hubs and `notice_ttl = "60s"` | 4.50 | 1.08 | 0.93 |

| Per message | Profile, before | Profile, after | Repeated pairs, after | The protocol's minimum |
|---|---|---|---|---|
| Wake-ups of the machines' threads | 11.2 | 10.0 | 9.6 | 5 inputs and 4 finished syncs; 2 more at a first contact |
| Syncs | 3.9 | 4.3 | 3.9 | 4; 5 at a first contact |
| Socket writes | 7.5 | 7.0 | 6.7 | 7; 8 at a first contact |
| System calls | 77 | 72 | 54 | |
| Envelope signatures and verifications, from the code | 2 and 2 | 1 and 1 | 1 and 1 | 1 and 1 |
| HPKE operations at a first contact, from the code | 4 | 2 | | 2 |

Messages that overlap share some of these, more so on the saturated machine before the changes. The counts are now near the minimum, but each costs
far more than in a loop. Of the profile's 4.0 ms, the log threads take 0.9, socket writes and `epoll_wait` 0.5, and verifications 0.3. Most of those are
key events and certificates at first contacts. A further large gain needs fewer syncs.

## 100,000 agents on one node

A status visits every agent. The progress bar of `agent rotate --all` took 24% of a core on the node's main thread, and the launcher polls every
10 ms. The node now spaces these scans by its number of agents. One run each, in turn, in seconds:

| | 0.1 | Before | After |
|---|---|---|---|
| `agent create` | 8.3 | 12.1 | 14.6 |
| `agent rotate --all` | 14.9 | 16.6 | 16.2 |
| A restart, until all are attached | 8.5 | 12.5 | 7.4 |

We expected the rotation to gain a quarter, and it gained nothing measurable. The home hub's main thread was 63% busy, and the node's 40% without the scans,
so shards of a node's agents would not help either. Why creation is slower than in 0.1 was not traced.

## The primitives

Median µs in a loop, and after evicting the caches. The dalek build used its AVX2 backend.

| Operation | aws-lc 1.20 | ed25519-dalek 3.0 |
|---|---|---|
| Signature | 7, 21 | 14, 27 |
| One verification | 40, 47 | 35, 58 |
| The four verifications of a certificate | 118, 138 | 138, 221; as a batch 89, 135 |
| HPKE seal; open | 30, 61; 29, 70 | |

So aws-lc stays. Batch verification gains nothing with cold caches, and can accept a crafted signature that the single check rejects.

## Not built

| Idea | Why not |
|---|---|
| One sync instead of two at a first contact, by answering the send after its lookup | Every such send would wait for a round trip to another hub. |
| The same, by transmitting before the second sync | A backup from between the two would hide the transmission. |
| Skip the signatures of a key log that a notice covers | Four hubs could then forge a key. |
| One certificate per hub | [Renewals](renewals.md) had already brought it. |

## Wrong guesses

- **Runs shorter than `message_ttl` hid a cost.** Each record's deadline woke its node and caused a sync, at both ends. We found that by reading
  the code, since no profile had it.
- A test of a 2 MiB disk failed after these changes, and we blamed the larger checkpoint size. Restoring that changed nothing. Runs below 1 MiB all counted as
  equal, so garbage could keep half of such a disk. That minimum now shrinks with the disk.
- The Python client's docstring said that its poll and acknowledgement shared a write. Only `strace` showed that they never did.
