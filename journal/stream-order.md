# One index for a stream's order

## The problem

Five of 250,000 seeds reordered messages. Their traces had four causes.

| Seeds | Cause |
|---|---|
| 70102759 | Messages 11 to 13 overtook 8 and 9 after the sender's rotation. Message 10, between them, had expired. |
| 70184467, 80120287 | A cancellation waited for a dead owner, later messages passed it, and the next consumer then got it. |
| 80262050 | A [clock correction](sender-expiry.md) failed a message at its sender, whose successor then did not name it. |
| 70435580 | The checker's: its rule for tasks lacked the limit on undetected restores that its rule for messages has. |

A message became ready once its direct predecessor was claimed or finished, and nothing recorded what lay behind that one. But a claim can
return to its queue. Four checks had been added for that, one per failing seed, and the two that followed links looked back one step.
Reading them showed a fifth case, which needs no fault: a pool member gets a message after later ones, because another member had claimed it and then lost it.

## Options

| Option | Result |
|---|---|
| Walk the chain through finished records at each claim | Not built. The walk has no bound, and records are pruned. |
| Release all later claims with an earlier one, and link them again | Not built. It needs the successors of claimed and finished messages, so more writes. |
| A stored index by stream and ordinal | Not built. It adds a write and a deletion per message, and a start reads every row anyway. |
| The same index in memory | Chosen. Links only assign the ordinal. |

A message in a backlog now costs an index entry of 24 bytes in a half-full B-tree. It saves two of five row writes, since neither its arrival nor
its predecessor's claim rewrites another row.

The first design had one index per sender and queue. A message that a restored sender has lost would then wait for a copy under the new key until it
expired, and block the stream. So the sender's sequence number is part of the stream's key. That also replaced the comparison of fences.

We then biased a copy of the random driver toward pools, tasks and dying consumers, and one of 20,000 seeds failed. A response leaves before its step's commit.
That step had failed a canceled request and offered the cancellation, and a crash brought the request's claim back. A claim that fails at its offer now first returns to its stream.

## Pools

An offer now waits for the earlier claims of other consumers. Without that, no rule keeps even one consumer's order: the earlier claim can return
after the later offer. The price is that a member without a poll or a slot blocks its pool on that stream. It loses its unseen claims after
two confirmation times, since a new claim costs one.

The lab confirmed that case. No scenario had put a pool on one sender's backlog, and `small/shared-stream.toml` now does: on two cores it had 22 and 23 reordered messages, and now none.
We expected strict order to slow pools down. These are single runs of `d4bbb304` and `c754634b` on 8 cores, with one sender and more load than the consumers take:

| Consumers | `max_in_flight` | Backup | Before: messages a second, violations | Now |
|---|---|---|---|---|
| 1 | 1 | 80 ms away | 574, 0 | 625, 0 |
| 4 | 1 | 80 ms away | Unfinished after 120 s | 884, 0 |
| 4 | 1 | Loopback | 1,230, 16,631 | 2,230, 0 |
| 4 | 64 | Loopback | 9,140, 5,124 | 8,230, 0 |

The old code released a member's claims whenever another claimed between its polls, which probably explains the gain.

## What remains

An update still overtakes the messages that its busy owner cannot take. Take one worker with one slot, whose handler waits for input, and a second
request ahead of that input. Keeping the order either deadlocks or starts a handler beyond `max_in_flight`, for each waiting request.

An update can also be overtaken while its owner holds the request and does not poll. If that owner acknowledges the request and then dies, the next consumer gets
the update after later messages. The alternatives block the pool for a handler's duration, or fail a healthy task. No seed has reached this case, and the checker would report it.
