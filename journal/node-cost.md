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
rate that code takes a tenth as long, so its cost is cache misses. A message caused 11 wake-ups of the machines' threads, 15 of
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
- The Python client's docstring said that its poll and acknowledgement shared a write. Only `strace` showed that they never did.
