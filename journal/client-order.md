# How the clients keep one order without one queue

Two faults pulled in opposite directions. Each client had a batcher per kind of call, so alternating messages and tasks arrived
as all messages and then all tasks. And each batcher had one queue, whose refused items returned to the front, so 1,000 refused
items, or one of 2 MiB, held up every other recipient for five minutes.

## Options

Only the last was built. The others were rejected by argument.

| Option | Problem |
|---|---|
| One queue, and a batch ends where the kind changes | Alternating calls cost one HTTP call and one commit each. Backpressure still blocks everything. |
| A queue per `to` string | An alias, an address and a task id can name the same stream, and would overtake each other. |
| A queue per resolved recipient | A lookup per alias, a cache that a changed alias makes wrong, and the same logic in three languages. |
| Sequence numbers, with the node holding back what comes early | State per client in the node, which a crash loses. |
| One mixed batch; the node names the stream of a refused item; the client lists the streams that it holds back | Chosen. The node keeps no state, and the client resolves nothing. |

The blocked streams share one retry loop. A loop per stream would open 10,000 connections when a full disk blocks 10,000 streams.
The first draft sent each new item of a blocked stream to the node, only to learn its stream. Under steady load such a stream never
leaves the blocked state, so every item would have been uploaded twice. A stream now remembers the target of its latest item.

The reply queue had the same fault in another place: a message without a route waited for all open calls, blocked ones included,
and every later reply waited behind it. Such messages are now set aside.

## Why the tests missed them

The simulator, the lab and the audit call the node's commands or its HTTP API, never a client library. The conformance suite sent
one kind of call at a time, to one recipient, and never met backpressure. It had one worker per agent, no requester that restarted,
and it canceled only running tasks. `test_order.py`, `test_pools.py` and `test_tasks.py` now cover these.
