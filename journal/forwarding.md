# Forwarding before, after or without the hub's sync

## Problem

A hub may acknowledge an envelope once it is durable there or at the next hop. A message and its
receipt pass two hubs each, so storing at every hub means four writes, four syncs and four deletions
for data that the sender's outbox holds anyway.

## Options

| Option | Commit |
|---|---|
| Store, sync, then forward and acknowledge | `8762314` |
| Store and forward at once, and acknowledge after the sync | `9b61df2` |
| Cut-through: forward from memory and pass the next hop's answer back. Store only if that hop is absent, slow or refuses. | chosen |

The first two use the backlog that cut-through needs for absent recipients, with its quotas and its
indexes by copy and by expiry. A design that stored everything could have a cheaper write path, so
their figures at 12,000 a second are pessimistic. The syncs at 833 a second would remain.

## Measurements

`two-hubs.toml` on an 8-core virtual machine, in alternation. The machine's speed drifted between the
two rounds at 833 a second, so compare within a round.

| Rate | Option | Handler p50 ms | p99 ms | CPU µs per message, both hubs |
|---|---|---|---|---|
| 833 | After the sync | 5.0, 4.0 | 13.6, 8.9 | 1,392, 1,318 |
| 833 | Before the sync | 4.8, 2.4 | 14.5, 6.2 | 1,373, 1,167 |
| 833 | Cut-through | 3.6, 2.3 | 11.3, 5.0 | 711, 587 |
| 12,000 | After the sync | 7,300 | 26,200 | 184 |
| 12,000 | Before the sync | 6,810 | 25,800 | 190 |
| 12,000 | Cut-through | 23.5 | 92.6 | 63 |

## What cut-through costs

- The previous hop waits for the whole path, so a paused receiver could fill its window. A hub
  therefore stores an envelope after 1 s, and limits what it has unanswered per link.
- It makes overload bistable. Once envelopes go to the backlog, the hub needs three times the CPU,
  which prolongs the delay that sent them there. The first limit, 4 MiB per link, was a wrong guess:
  at 24,000 messages a second it is 80 ms of traffic, and runs at that rate ended with a p99 of 8 s
  and 85 to 90 µs of hub CPU. The limit for hub links is now 16 MiB, half the previous hop's window.
  Node links have 8 MiB, because mail in flight to a node cannot be overtaken by a fairer order.
  [Backpressure](backpressure.md) starts below both limits.
