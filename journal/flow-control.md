# Flow control: credit per stream, and probes without payloads

## Problem

| Seen on real processes | Cause |
|---|---|
| 8 MiB crossed a 4 Mbit/s link four times, and the next small message took 51 s. | The first hub acknowledged after 1 s, and each timeout then resent the payload. |
| With 1,100,000 messages in a queue without a consumer, another queue got 2 of 2,000 in 78 s, and resends ran at 24 MiB/s. | The inbox could pause only a whole agent. Otherwise it rejected, and the sender resent. |
| A backlog of distinct pairs drained with 1.6 copies per message. | Most streams hold one message, so each probe was a full resend. |

The simulator's links had no bandwidth, so a resend cost nothing there, and no test counted copies.

## Where credit applies

| Option | Result |
|---|---|
| End to end, in receipts | Not built. An absent recipient gives none, so its mail would stay with the sender. A mailbox that drains into a slow consumer needs a limit at the last hop anyway. |
| Per hop, as a count of messages | Not built. Streams share their limits, so counts overcommit. Different counts also keep answers from merging into ranges. |
| Per hop: available, scarce or exhausted, within the link's window | Chosen. The node still takes what is in transit, so nothing is sent twice below its hard limits. |

A hub could not tell streams apart, since the queue's name is sealed. Transfers now have a keyed tag, and a mailbox has a queue per stream.
Sixteen hashed queues per hub would have put one live stream in 16 behind a stuck one.

## What a timeout sends

| Option | Result |
|---|---|
| The payload, after a timeout that is scaled by its size | Not built. The sender cannot know the slowest link. |
| A sealed probe to the recipient | Not built. It costs two signatures, waits in the mailbox, and cannot say which hop has the message. |
| An unsigned probe that the first hop with the message answers | Chosen. A hub that lies can only delay or cause a resend, as it always could. |

Probes take window space like transfers, which made the resend rate limit and the special timeout after an outage unnecessary.

## Wrong guesses

- A receipt can overtake the answer to the probe that caused it. Ignoring answers for finished messages made 100 lost receipts take 22 s instead of under 7 s.
- Lanes took turns queue by queue, so each small envelope waited for 256 KiB of a flood. They now take turns by bytes.
- A mailbox queue held a moved agent's mail for both of its groups. A former primary then never forwarded what stood behind the other group's mail.
- Credit returned when one sum of unfinished and finished messages fell. Finishing a message leaves that sum equal, so a stream stalled for ever.
- Ledger rows for unfinished messages took 5.5% of all samples at 30,000 messages a second, an eighth of the nodes' steps. They are now counted in memory.
  The machine's noise hid whether that raised the rate.

## When a refused stream resumes

A link cannot lose a `GrantCredit` frame without closing, which resets all credit. But the node could fail to send one, or send it too early.

| Fault | Cause | Fix |
|---|---|---|
| A stream stalled for good when its queue got a consumer after the refusal. | The grant waited for a sampled count to fall, and none did. | The node keeps what the refused message needs, and repeats the admission check every second. |
| The same when the refused message expired at the hub, with a smaller one behind it | The node cannot see the mailbox. | Any refusal ends after 5 minutes. |
| A backlog moved one message per 100 s, in 4 of 200 seeds of `resource_properties.rs`. | The queue drained while later transfers were in transit. They were accepted behind a gap, and filled the sender's share. | After a grant the node refuses until the hub repeats a message. A seed still failed, until messages behind a gap were kept out of the consumer's reserve. |

A short retry timer alone would have been simpler, but each retry carries a payload of up to 16 MiB. A flag on the hub's first repeated
transfer would be more exact than comparing message ids, and would cost every transfer a byte. We built neither.

## Measurements

One run each on a shared 8-core virtual machine. "After" includes the session log, the ledger and overflow checks, so it does not isolate this change.

| | Before | After |
|---|---|---|
| 8 MiB at 4 Mbit/s: copies; the next small message | 4; 51 s | 1.0; 0.01 s |
| 2,000 messages beside 1,100,000 unconsumed ones | 2 in 78 s | All in 0.5 s |
| `two-hubs.toml` at 833 a second: p99; CPU of hubs; of nodes | 14.5 ms; 5.9 s; 21.3 s | 18.7 ms; 10.6 s; 21.7 s |
| The same, offered 34,000 a second: delivered, in two runs | 25,400, 28,800 | 21,000, 22,100 |
| `overload.toml`, offered 25,000: delivered; p99 of accepted messages | 16,500; 7.4 s | 14,400; 2.5 s |
| `payload-sizes.toml`: p99 of the small messages. Sealing on workers gained nothing here. | 135 ms | 140 ms |
| `drain-distinct-pairs.toml`: drain; p99 of unrelated traffic | 33 s; 1,730 ms | 24 s; 1,210 ms |
| Relay frames per lone message in the simulator, two a second ("before" is counted from the protocol) | 12 | 11, of which 3 accompany another |
| Numeric constants in relay, outbox, transport and inbox limits | 74 | 53 |
| Lines there, with the new listing, cancellation, failover, workers and migrations | 4,647 | 7,239 |

## What is left

- Backpressure on the application is still [a window per recipient](backpressure.md) and a rule for a saturated link. A window per stream would
  have at least one message, which limits nothing when most streams have one.
- A hub still holds a message in memory for a fixed second. A measured time would let a slow link fill the previous hop's window.
- The drain saturates all cores, and every message in it is a first contact.
- A stream can use all of its sender's quota at a hub. That sender's other streams then pass only while they need no storage.
