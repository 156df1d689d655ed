# Fewer packets and wake-ups at hubs

## Problem

Hubs used [1.8 times the CPU of release 0.1](report-cost.md) per lone message, against a target of 1.5. They now use 1.67 times, so the target
is still missed.

## Method

Two or three federations ran at the same time on one virtual machine with 8 cores, for 36 s. Each had 10,000 agents and Zipf traffic: 170 messages a
second on 8 hubs at first, and later 250 on 20 hubs. Variants were switches in one binary, with fat link-time optimization unless noted. Each
figure is one run. Keys, and so groups, differ between federations, so differences under 3% are uncertain.

A temporary trace counted each step by its inputs and outputs, and each write by its signals. It found what the flat profile did not.

## Results

| Change, by itself | Hub CPU | Node CPU | Kept |
|---|---|---|---|
| A reply requests no link acknowledgement. | -2% | -3% | Yes |
| An idle step every 3 s, together with the rollback counter to a majority | -2% | -1% | Yes |
| The recipient's hub holds its answer until it sends the receipt, on another link. | -1% | 0 | No |
| It sends that receipt on the message's link, in one packet with the answer; without link-time optimization | -3% | 0 | Yes |
| Every sync on the machine's thread | 0 | -7% | No: a stalled disk would stop the keepalives. |
| The same while the log is mostly idle, with a standby thread (`863e50be`); once without link-time optimization, and once on a saturated machine | 0, 0 | -1, +1% | No |
| The primary confirms before its own sync. | -6% | 0 | No |
| A test round every 10 s instead of 2 s | -3% | -1% | No: health findings would be 8 s later. |
| The code in 2 MiB pages | -2% | -4% | [No](node-cost.md) |

The totals also include reports that count as heartbeats.

| 20 hubs, per message | Release 0.1 | Before | `6a0ce2f3` |
|---|---|---|---|
| Hub CPU | 1 | 1.86 | **1.67, 1.69, 1.66** |
| Node CPU | 1 | 1.12 | 1.09, 1.09, 1.06 |
| Write calls of the hubs' main threads | 9.9 | 13.0 | 11.2 |

In `hub-restore.toml`, all hubs used 204 s of CPU time against 155 s, and all nodes 336 s against 374 s.

## What the changes cost

- A path that breaks towards the acceptor, between a request and its reply, is noticed only after the next write or keepalive. In one run of
  `broken-paths.toml` the slowest message took 1.3 s, against 0.63 s in an earlier run. We did not trace that message.
- A held answer does not measure the path, so a hub has one sample per second of its peers' latency.
- A pause of 27 s can count as a suspension, where 29 s were needed.
- If a member of the usual majority falls silent, one counter is replicated 500 ms later.

## Why the primary still syncs

A restarted primary's log is never a source by itself, so the backup's disk would cover the primary's crash. But an undetected restore of the backup, with a
restore of the node, would then lose a claim if the primary merely crashed. Now all three must be restored. The gain would not reach the target either.

## The tail of `two-hubs.toml`

| `handler_latency_ms.p99` | Release 0.1 | Now | Ratio; the target is 1.5 |
|---|---|---|---|
| In turn | 21.5, 17.0 | 28.9, 21.1 | 1.34, 1.24 |
| At the same time | 57.6, 57.0, 56.6 | 88.9, 78.9, 94.5 | **1.54**, 1.38, **1.67** |

A handler waits for three sequential syncs instead of two: the sender's outbox, the claim, and the two hubs' logs, which sync in parallel. The report
cannot overlap the claim's sync. After a crash the log would then be ahead of the node's disk, which is the definition of a restore.

## Where the time is

In a profile with thin link-time optimization, the whole state machine has 19% of a hub's samples. The store's threads have 17%, socket writes 15%,
`epoll_wait` 12%, and reading, decrypting and decoding 8%. A C loop that only sleeps costs 70 µs per wake-up on this machine.

So we did not move the relay to a core of its own. It would add thread wake-ups to each envelope, while the witness already has a budget per step, and
spreads large batches of signatures over the cores.

| A C loop that sleeps, writes 400 bytes and syncs | CPU per iteration, µs |
|---|---|
| As the log does it, in a file that was filled in writes of 4 KiB | 292 |
| The same, in a file that was filled in one write of 2 MiB | 398 |
| `O_DIRECT`, with `fdatasync`; with `O_DSYNC` | 269; 286 |

We suspect large folios in the second row. The hubs' profile showed little time in the page cache, so the log is unchanged.

## Wrong guesses

- **Counting wake-ups.** We expected 6% from each one that we removed, and got 1 to 3%. Those that can be removed are the cheap ones, which touch little memory.
- **Holding the answer alone.** Two writes to two sockets still woke the peer twice. The receipt's own link also needed an acknowledgement.
- **Thread hand-offs.** A sync sleeps three times on this file system, whichever thread makes it.
