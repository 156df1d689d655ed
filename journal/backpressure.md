# Backpressure from a recipient to its senders

## Problem

`two-hubs.toml` sustained 16,000 messages a second, and delivered only 14,400 a second when offered 34,000. A hub that
stores an envelope answers at once, so to the sender an overloaded path looked like a healthy one. The excess went
through the hub's disk, which costs [three times the CPU](forwarding.md).

We believed that no send was ever refused. That was wrong: nothing counted refusals. Once the lab did, the same run had
596,000, although the accepted messages still took up to 20 s.

## Options

| Option | Result |
|---|---|
| The hub withholds its answer while the recipient makes progress | Not built. Windows are per link, so one slow node would stall all traffic between two hubs. |
| The hub refuses the excess, as a router drops packets | Not built. Each refused message is sealed and sent twice, and gets the `redelivered` flag. |
| The sender infers congestion from the delay of receipts | Not built. A slow handler, a distant hub and an absent recipient all look the same. |
| A flag in each answer, as in ECN, and a window of unanswered transfers | Not built. A node answers when it records a message, so this cannot limit an inbox. |
| The flag, and a window of pending messages per recipient at the API | Chosen. |

Windows apply only while their recipients finish about 1,000 messages or 32 MiB a second. The Rust client has one queue for
all its sends, so refusing mail for a consumer that takes seconds per message would block every other recipient. Such mail
is also cheap to store. `slow-consumer.toml` has no refusal, and its other agents keep a p99 of 14 ms.

## Measurements

Single runs on one 8-core virtual machine, whose speed drifted by a third. The last two pairs ran at the same time.

| Scenario, offered rate | Build | Delivered/s | p99 of accepted messages | Peak MiB: nodes, hubs | Hubs' disks, MiB |
|---|---|---|---|---|---|
| `two-hubs`, 34,000 | Before | 15,700 | 18.3 s | 723, 196 | 446 |
| | `4fa9d2c` | 28,900 | 1.0 s | 569, 118 | 16 |
| `overload`, one pair of nodes, 30,000 | Before | 14,300 | 11.1 s | 222, 103 | 127 |
| | With the next section | 14,200 | 1.9 s | 192, 89 | 79 |
| `large-nodes`, 20,000 | Before | 7,600 | 7.1 s | 260, 131 | 142 |
| | With the next section | 7,800 | 6.1 s | 258, 125 | 154 |

The lab now keeps a backlog per recipient instead of per sender, and backs off like the clients. By itself that raised the
first figure from 14,400 to 15,700. Goodput exceeds the highest rate, because that rate also requires a p99 under 250 ms. One
pair of nodes gains no goodput, since their threads are the limit and the hubs have cores to spare.

## The first version made one workload worse

`large-nodes.toml` has 10,000 equally busy recipients. Offered 24,000 a second, it fell from 12,500 to 9,200.

| Change | Delivered/s |
|---|---|
| A window lasts 5 s instead of 1 s, since each expired before its next flag | 8,400, on a slower machine |
| A node also records at most 256 messages per step | 12,900 |
| Identifiers compare their first 8 bytes without `memcmp`, which was first in the profile | 3% more, a tie. Not kept. |

A consumer needs several steps for each batch of claims, while arrivals need one. The saturated recipient therefore recorded
more than it offered, and read its inboxes back from the disk. In `two-hubs` the limit gave 21,400 against 24,100, but the
first run lost eight times as much CPU time to its host.

## What is left

- A window has at least one message, so 10,000 busy recipients still overflow a node's link, and the hub stores mail.
- Many senders with under 1,000 messages a second each get no backpressure before the quotas.
- At 20,000 messages a second the profile is flat. The allocator has 11% of all samples, signature checks 8%, copies 4% and
  BLAKE3 4%. Remembering the last Merkle path saves seven of eight parent hashes in a full tree, which is too little to
  measure here.
