# The cost of one message

## Roofline

From the sender's call to the recipient's handler, a 1 KiB message needs two syncs (the outbox and the
claim), one signature and one verification, and seven one-way trips: five connections, and the
hub's confirmation of the claim. That sums to 0.68 ms on the test machine. The receipt adds two syncs
and five trips. Each hub moves about 1.9 KB for the message and 0.9 KB for the receipt, and
needs neither a sync nor a signature.

All runs below are `two-hubs.toml` on one 8-core virtual machine, one run per figure. The machine's
speed drifted: one build's p99 at 833 messages a second ranged from 5.0 to 11.3 ms within ten minutes.
Only runs that were adjacent are compared, and differences under 10% mean nothing.

## Profile

The first profile, at 16,000 messages a second, gave 21% of the machine threads' time to the
allocator, 15% to store reads and 9% to sealing. At 833 a second it was flat: a third in the kernel,
and everything else several times slower than in a loop, because a sleeping virtual core loses its
caches. We counted about 31 wake-ups of hubs and nodes per message, and set out to remove them.

## What each change gained

| Change | Without | With | Kept |
|---|---|---|---|
| [Amortized sealing](sealing.md) | p99 31 s at 16,000/s | 220 ms | Yes |
| The [log-structured store](storage.md), together with the next two rows | p99 15 to 18 ms and 3,130 µs of node CPU at 833/s | 6.7 ms and 2,380 µs | Yes |
| A node gets acknowledgements with its next transfer | 2,341 and 2,626 µs of node CPU at 833/s | 2,267 and 2,447 | Yes, narrowly |
| The hub confirms only claims and settlements | 2,265 and 2,447 | 2,267 and 2,447 | Yes: no gain, but a frame fewer |
| A node syncs small commits on its own thread (`42d8217`) | 2,427 and 2,720 µs; p99 6.8 and 8.9 ms | 2,267 and 2,447 µs; p99 10.8 and 7.7 ms | No |
| mimalloc | p99 70 ms at 16,000/s, 117 ms at 20,000/s; 13 MiB per node at 833/s | 60 ms, 88 ms; 18 MiB | No |
| mimalloc with huge pages | 2,179 and 2,658 µs; 18 MiB per node | 2,267 and 2,447 µs; 32 MiB | No |
| [A larger cut-through window](forwarding.md) | Collapse at 24,000/s | p99 117 ms at 20,000/s; not run at 24,000/s | Yes |
| Fat link-time optimization in one code unit | 2,949, 2,866 and 2,701 µs; build under 3 min | 2,736, 2,456 and 2,338 µs; 6 min 42 s | At first only in packages |

Two of these were tried again with about 600 nodes, in a 30 s version of `hub-restore.toml` with 48,000
agents, since that traffic is what slows a restore. Each machine ran without, with, with and without.

| Change | CPU seconds of all nodes | `recovery_ms.p99`, s |
|---|---|---|
| Syncs on the node's own thread, first machine | 122, 121, 116, 120 | 4.5, 6.8, 5.2, 4.3 |
| The same, second machine | 112, 103, 104, 113 | 3.5, 2.5, 2.6, 3.9 |
| Thin link-time optimization, third machine | 132, 129, 126, 128 | 8.1, 7.6, 8.7, 8.9 |
| The same, fourth machine | 130, 130, 125, 132 | 6.1, 8.0, 5.2, 6.9 |
| The same, fifth machine, first two runs | 140, 142 | 10.9, 12.3 |

Neither was adopted. The table shows something else clearly: a quarter more CPU time for the same
traffic triples the recovery time, because the restore gets only the cores that are left.

## Paired runs

Alternating runs could not resolve gains under 10%: one build cost 3,460 and 4,390 µs per message within three
minutes. So we ran three federations **at the same time** on one machine, each with its own build, 14 hubs, about 220 nodes
and 250 messages a second. Two identical builds then differed by 0.3% in node CPU, and by 8% in hub CPU.

Each row is one change by itself, and lists its runs.

| Change | Node CPU | Hub CPU | Kept |
|---|---|---|---|
| Fat link-time optimization in one code unit | -10, -11, -11% | -19, -11, -16% | Yes |
| Thin, in one code unit | -8% | -13% | No |
| Fat, optimized for size | -11% | -7% | No: it gains nothing over fat alone |
| Fat, static and at a fixed address | -12, -16% | -24, -25% | No: a server with C code keeps its address randomization |
| Events on one streaming response instead of long polls | -4, -3% | | Yes |
| The driver as a task, which saves an `epoll_wait` per wake-up | -4, -3% | -1, -7% | Yes |
| Acknowledgements of receipts, and new watches, wait for another frame | -2, -2% | -2, -5% | Yes |
| No check of the API token, as a bound on what a cache could gain | -0.4, -2% | | No |
| The 1,911 sampled functions placed together by the linker | -6, -5% | -4, -3% | No: the list of symbols changes with each build |
| The code in 2 MiB pages | -6, -6% | -7, -8% | No: it needed a tmpfs |
| The heap in 2 MiB pages | +1% | -3% | No |
| mimalloc; jemalloc | +2, +1%; +3% | +1, -3%; -1% | No: 2.6 and 2.0 MiB more per node |

Checkpoints only after 5 s without a write, instead of every 5 s, were meant to shorten the tail at 833 messages a second.
In four alternating runs each, the p99 was 7.0 to 7.8 ms against 6.2 to 8.0, and each node used 5 MiB more.

We also wrote an idle step every 5 s instead of every second, and dropped it unmeasured. A process cannot tell its sleep
from a suspension, so a pause of 25 s would sometimes have counted as one of 30 s.

The acknowledgements' delay had a cost that we missed: after a hub's restore, nodes sent 10 s of receipts again
([restore-path.md](restore-path.md)). The first test of large pages was void, because the lab runs a copy of the binary.

## Wrong guesses

- **Wake-ups.** Syncing on the machine's thread removes 8 of the nodes' 23 wake-ups per message. We
  expected a third less CPU and a millisecond less latency. It saved under 10% of the CPU time and no
  latency, since a confirmation then waits behind another message's sync. It also lets a stalled disk
  stop the keepalives, so it was reverted.
- **The allocator.** Its 21% were mostly cache misses on fresh memory, which moved into mimalloc with
  the calls. The small gain at high rates did not justify 5 MiB more for each of hundreds of nodes.
- **NATS.** The first comparison sharded its streams by recipient. With Zipf recipients one stream got a
  sixth of the traffic, which was unfair. They are now sharded by pair, the unit that Zoweave orders.

## What is left

At 20,000 a second no function has over 8% of the machine threads' time. The rest is allocation,
copying, hash table misses and BLAKE3 (5%, about 100 compressions per message). The next steps would
be rows that stay decoded while a message is in flight, and a binary form of the batch API.

With 670 nodes, the state machines take 18% of all busy time, and public-key arithmetic about 10% more. The rest is the
price of waking up: socket writes 7%, `epoll_wait` 5%, the threads that make 4.7 syncs per message 11%, and the cold code of
HTTP, TLS and the scheduler. Only a protocol with fewer hops or syncs would halve it, and each of those serves a promise.

## The peak rate with failover

In one run of `zoweave-bench throughput` at `10f326c1`, on a heavily shared machine, the highest rate was 10,375 a second. NATS with 16 streams
reached 6,727. That is 1.5 times, against a requirement of 2. A profile at saturation was flat: the allocator had 11% of the busy time, copying 8%,
and writing reports 2%.
