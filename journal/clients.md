# How the clients send, and what they add

The goals are under 1 ms added to a lone message, and 5,000 messages a second through one Python or TypeScript process. All
figures are for 1 KiB messages between two hubs on an 8-core VM: the median and range of three rounds. Compare only within a table.

## Batches and one event stream

A client must submit a message and learn its outcome. The four combinations ran in Python on aiohttp, with 500 concurrent senders
and a Rust recipient:

| Submission | Outcome | Lone, ms | Messages a second | Sender's CPU, µs |
|---|---|---|---|---|
| One call per message | The same call, with `wait_ms` | 6.0 (5.0 to 6.5) | 3,833 (3,369 to 4,147) | 255 |
| Batched | One call per message | 5.6 (4.7 to 6.1) | 3,778 (3,446 to 5,030) | 235 |
| One call per message | One event stream | 5.6 (5.2 to 5.8) | 3,057 (2,719 to 4,468) | 327 |
| Batched | One event stream | 5.7 (5.4 to 5.8) | 9,735 (8,653 to 10,047) | 58 |

Neither change gains anything by itself, because one HTTP call per message remains. The clients use the last row. It costs a lone
message nothing measurable, since there is no batching timer: a batch is whatever queued up during the previous call. One batch in
flight also keeps the order of sends across retries, which parallel calls would not.

## The HTTP library

The first clients used aiohttp and `node:http`, on the guess that a loopback call costs next to nothing. Under load that holds,
since a batch shares the call. But a lone message needs four calls (send, poll, acknowledge, event), and both clients missed the
goal. Commit `e1dab96` still has them. Both versions ran in one benchmark:

| Client | Added to a lone message, ms | Messages a second |
|---|---|---|
| Python, aiohttp | 1.98 (1.90 to 2.06) | 11,260 (10,234 to 12,051) |
| Python, asyncio with the httptools parser | 0.67 (0.54 to 0.68) | 12,064 (11,466 to 12,449) |
| TypeScript, `node:http` | 1.72 (1.65 to 1.72) | 12,397 (12,371 to 12,985) |
| TypeScript, undici's `dispatch` | 1.18 (0.60 to 1.21) | 13,457 (13,205 to 14,527) |

Python pays with a connection pool of its own, about 130 lines. TypeScript pays with its only dependency.

## The blocking Python client

It runs the async client in a thread, so that the exactly-once logic exists once. It was the only client below 5,000 a second.
asyncio writes to a socket for each callback from another thread, and each write releases the GIL. Waking the loop once per batch
of callbacks gave, by itself:

| Wake-ups | Messages a second | Sender's CPU, µs | Handler's CPU, µs |
|---|---|---|---|
| One per callback | 4,895 (4,571 to 4,971) | 198 | 218 |
| One per batch | 6,009 (5,780 to 6,175) | 157 | 125 |

A lone message still changes threads four times, which adds 1.2 ms over the async client. Avoiding that needs a second
implementation on blocking sockets, which was not built.

## A measurement that failed

The first benchmark timed one client after another. On a noisy VM its baseline ranged from 7.8 to 13.8 ms between rounds, and it
showed the Rust client as 2 ms faster than the bare calls. Now all clients and the baseline take turns in blocks of 25 messages,
and the figures above are from a quieter VM.
