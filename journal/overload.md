# Never collapse

## Problem

Under overload a hub left its cheap path. A link's window was 32 MiB, about 20,000 messages, so 15 nodes could queue 20 s of a hub's work.
Each envelope that waited for over a second was stored, acknowledged at once, and read back later. The prompt acknowledgement let its sender transmit more.
A node refused sends only after its link had been full for 500 ms, and the lab, which repeats refused sends, then took a fifth of all cores.

## Method

All processes and the lab shared 8 cores of a busy machine, and each figure is from one run. "Before" is `15b4d6bd`. The later builds also have
the machine thread, cheaper reports and cheaper store lookups, so only the rows that name one change isolate it.

Goodput depends on the mix. Streams take turns, so an overloaded node first transmits its first contacts, which cost several times as much as other mail,
and later its long streams. A short burst therefore shows 5,000 and then 30,000 messages a second. We compare equal times since the start of equal traffic.

## Overload

`hot-hub-overload.toml` with bursts of 15 s and 10 s. Offered 14,000 a second, these cores deliver 12,300 to 13,800, with a growing backlog. So the highest rate is below that.

| | Before | After |
|---|---|---|
| Delivered a second, offered 23,000 | 2,900 to 4,000 | 9,500, 12,800, 12,700, 16,800, 17,100 |
| Offered 57,000 | 2,900 to 3,600 | 13,500 to 19,400 |
| Stored a second at the hot hub | 4,300 to 5,600 | 0 |
| Messages in outboxes | 200,000 | 42,000, and 66,000 at the onset |
| All 950,000 delivered after | Stopped after 69 s, with over half left | 67 s |
| `control`, p99 | | 662 ms; 465 ms when offered 14,000 |

A copy with 22,000 agents and 50,000 a second for 7 s separates the changes:

| Change | Delivered a second, 3, 5 and 7 s into the burst | Peak in outboxes | Refusals |
|---|---|---|---|
| Before | 6,800, 5,100, 9,300 | 161,000 | 261,000 |
| Congestion windows, and replies that wait for them | 5,300, 8,700, 6,900 | 162,000 | 41,000 |
| Replies also wait for lookups; mean instead of lowest latency; `Scarce` shrinks windows | 10,900, 20,000, 24,200; again 9,800, 18,700, 16,400 | 76,000 | 15,000 to 24,000 |
| All later changes, and a hub reports `Scarce` from 300 ms instead of 100 | 22,200, 20,100, 20,200 | 37,000 | 12,000 |

At 100 ms, `Scarce` throttled the busiest recipients of nodes that kept up: six hubs at 28,000 a second had a p99 of 949 and 497 ms, against 358 and 319 at 300 ms.
In the third row, the first run later fell to 1,000 a second for 15 s, with idle cores, and unrelated traffic waited 4 s. We suspect the shared disk, but had not recorded sync times. It did not recur.

### Options

| Option | Result |
|---|---|
| A hub refuses the excess, or grants credit as the receiver | Not built. Most streams hold one message, so nearly each would be sealed twice or need a probe. |
| A hub holds envelopes in memory for longer | Not built. The link's window then fills with one recipient's mail. |
| Hubs mark their answers while their input queues | Not built. A hub cannot see what waits in sockets, in its peer's send queue or on a slow link. |
| A window per link | One slow hub would block the others' mail. It was added later, only while the link's own hub is overloaded ([large-group.md](large-group.md#the-collapse-traced)). |
| A delay-based window per link, hub and class | Chosen. It needs no frame, and sees every queue. |
| Refusals at the API | Kept for one slow queue, and as the last resort. With thousands of recipients each refusal costs almost as much as an acceptance. |
| Admit a call later | Not built. A token's revocation, a stop and the order of refusals would all have to apply across steps. |
| Admit it at once, and reply later | Chosen. |

### Wrong guesses

- Windows alone changed nothing. The backlog waited for lookups, before any window.
- The lowest latency of a period seemed to protect other recipients. A hub that stores answers promptly, so the lowest latency always looked good.
- A window cannot limit a path that stores: 32 messages per 5 ms are 6,400 a second. With a link of 3 MB/s, the hub stored 5,249 of 10,000 messages. Holding a `Scarce` answer's share for 100 ms made it 3,190, and a small first window for such recipients 1,520.
- The base latency drifted up with the standing queue. In the unit test's model, 15 senders reached a queue of 55 s, since we had also scaled the first window by that latency, and 100 senders 4 s without that. Drains that follow the wall clock and last a round trip give 0.4 to 0.5 s.
  With unsynchronized clocks the drift can return, up to the hubs' timeout.
- Growth by the measured latency overshot fivefold, since the answers belong to earlier, smaller windows. It now follows the window divided by the rate of answers.

## The backlog

Storing an envelope needs one append, and draining it one read of 1.7 KB, which takes 4.7 µs from the page cache. Relaying and confirming a message and its receipt take the machine's thread about 5 µs.
So the limit is about 10 µs per drained message, or 10 s for a million. The other 10 µs are now the scan of each queue through every run, four deletions, and the ledger.

| Change | Machine thread per drained message | Other effect |
|---|---|---|
| Before | 38 µs, with two thirds of the deletions undone at the end | It stored 9,000 a second. New mail waited 11 s, with 300,000 stored. |
| Other copies are looked for only if the ledger counts any; a recipient is read once per queue; recent queues get every other turn | 40 µs, with half undone | It kept up with 12,500. New mail waited 0.36 s. |
| Deletions use the transmitted summary and a count, and hold transmission back | 30 µs, with all done | |
| Cheaper store lookups and the machine thread, now with a million | 26 µs | It kept up with 20,000. The drain took 32 s, and new mail waited 0.8 s. |
| Envelopes are keyed by hub, mailbox and sender | 20 µs | The drain took 27.6 s from the nodes' start, and new mail waited 1.0 s. Seven of the eight cores were busy, and that thread 75%. |

## A restarted sender

With 200,000 messages in a mailbox, other mail through the same hubs had a p99 of 304 ms after the restart, and now has 64 ms. The sender still transmits every message again,
because it stores neither the key nor the notice of its last copy. To probe instead, a hub would have to compare the probe's header with its stored envelope's.

## A starved machine

We throttled a hub that wanted 0.29 cores, and its eight nodes, to 15% of the time. The federation had 16 hubs and 1,600 messages a second for that hub.

| Period of the throttle | Before: p50; longest wait | After | What happened before |
|---|---|---|---|
| 100 ms | 0.1 s; 3.4 s | Not repeated | Steps grew from 0.2 to 31 ms, and the hub handed over after about 3 s. |
| 1 s | 1.6 to 2.1 s; 11 s | 1.3 to 1.8 s; 8.8 s | Each pause of 850 ms is a stall. A tunnel won one race and replaced a node's working link. Other hubs stored 2,200 envelopes, against 294 now. |

Neither run collapsed, so we have not reproduced the failure on 125 machines. There, a slow hub was never replaced, the slow machine logged 1,579 changes to a tunnel, and each change made agents log in and resend.
Batching works; what grew with the starvation was the work of reconnecting. A stall that ends by itself now delays the next race by twice its duration.

## What is left

- On saturated cores, unrelated traffic waits for a core at each hop, and at nodes that also receive the overload it waits behind their arrivals.
- A caller with one queue of calls delays its own other mail while its replies wait.
- Mail for an agent that is only attaching is stored, like that for an absent one. With resumed sessions, a failover at 8,000 a second stored about 3,000 envelopes at the returning hub, and its longest wait was 1.3 s.
- No run had idle cores beside a saturated hub, which is where `control` must stay under 250 ms.
- A hub's stored envelopes have fixed windows, not congestion windows.
- A change of the primary wakes every queue in one step.
- Invitations take turns of 64 KiB, or of one larger frame. Only unit tests cover that.
