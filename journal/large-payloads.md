# Large payloads

## Problem

One 16 MiB message took 372 ms, where two synced writes take 17 ms. Three a second raised the p99 of small messages between
the same nodes to 481 ms.

We had blamed hashing and encryption on the node's thread. They were 4% of the busy samples. Page faults and unmapping were
30%, and copying 11%: the payload passed through about twenty new buffers. On the links, the order of the lane mattered less
than the window. One envelope exceeded a node's 4 MiB, so the hub stored everything behind it.

## What each change gained

Single runs of `zoweave-bench payloads` and `payload-sizes.toml`, in this order on one 8-core virtual machine.

| Change | One 16 MiB message, ms | Streams of 1 and 16 MiB, MiB/s | p99 of small messages, ms |
|---|---|---|---|
| Before | 372 | 191, 102 | 481 |
| A third lane with its own window | 345 | 205, 113 | 297 |
| Fewer copies and passes | 141, 144 | 275, 192 | 158, 116 |
| A link yields after 1 MiB instead of 8 | | | 229 against 399, and 152 against 167, at the same time |

The third row is two commits that were measured together. Frames and contents end with the payload, so they are encoded as a
small head and a shared tail, and decryption is in place. Base64 is written directly into the JSON body, and HTTP bodies are
collected in one buffer.

## Which envelopes may overtake

| Rule | Result |
|---|---|
| The size alone selects the lane | Unsafe. Two copies of a message differ in their credentials, so a flagged copy could pass the clear one. |
| Only clear copies may overtake | Safe, but a message could pass its predecessor. The recipient reports that, and the sender resends 16 MiB. |
| A pair of agents stays on the background lane until its transfers there are answered | Chosen. It covers both cases. |

The simulator delays that lane, and every seventh payload of its random runs takes it.

## Large payloads in poll responses

In the lab's history, the slowest small messages spent 70 to 90% of their time between their acceptance and their handler. A consumer has one
open poll, and a response ends only after the payload that fills it. A small message therefore waited for each large one before it, and for the next.

These pairs ran at the same time, each on four cores of a heavily shared machine, with two 16 MiB messages a second.

| Change | p99 of small messages, ms | Until their handler, ms | Kept |
|---|---|---|---|
| Other pairs' small messages get a response before each large payload | 419 to 333 | 360 to 236 | Yes |
| glibc's `mmap_threshold` at 32 MiB and `trim_threshold` at 256 MiB | 328 to 357 | 251 to 336 | No. Consecutive runs had shown 267 to 100, which was the machine's drift. |

A small message still waits for the large response in progress, which alone takes over 50 ms. Reaching the target needs payloads that a consumer
fetches apart from its polls, and large values that are synced apart from the redo log.

## What failed

- **Postponing checkpoints** (`d5f0834`). Each 16 MiB payload fills the memtable and is written twice, although it is deleted
  100 ms later. Waiting for the deletion made the log files grow instead, and that happens within a commit. The p99 of small
  messages was 191 and 203 ms, against 158 and 116, and streams gained nothing.
- **Allocator settings.** Before the copies were removed, glibc's huge pages gave 249 ms instead of 345. Afterwards they
  raised the p99 from 192 to 226 ms. Never returning memory gave 119 ms, and 261 MiB/s for 16 MiB streams, but an idle node
  would keep its peak size.

## What is left

The remaining time is spread evenly: a profile's timeline shows about ten stages of 10 to 30 ms each, one after the other. Two
of them seal or open the payload and copy it into the store, on the node's thread. A small message also waits for the sync of
a large one, and for its consumer's previous poll response. Overlapping the stages needs envelopes that are sealed and
forwarded in parts. The stream benchmark keeps its order by having one call in flight, so it also measures that call's latency.
