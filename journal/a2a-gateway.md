# How the A2A gateway maps calls, and why it never replays one

An unmodified A2A client must reach an unmodified agent, in versions 1.0 and 0.3. Whatever passes the official test kit
directly must pass through the gateway, and a restore must appear as a failed A2A task.

## The mapping

Only the last option was built. The others were rejected by argument.

| Option | Problem |
|---|---|
| Be an A2A server, and map each A2A task to one Zoweave task | The agent assigns task ids, and may answer with no task at all. Get, list, history and several subscribers would need a second task store that copies each agent's behaviour, in two versions. |
| One request and reply per HTTP exchange | Once the request is acknowledged, nothing tells the client that the rest of a stream will never come. |
| One Zoweave task per HTTP exchange | Calls in progress fail at a restore. But a task in `input-required`, or one started with `returnImmediately`, has no call in progress, and would silently continue. |
| The same, and a message's Zoweave task stays open until its A2A task ends | Chosen. It costs one more message per unfinished task, and an open task at both nodes. |

A task does cost more than a request. With the Python client at both ends, a 1 KiB request and reply took 5.7 ms (5.2 to 6.1), and a
task with its result 9.3 ms (6.2 to 12.3): medians of 500, three rounds, on an 8-core VM. Short calls such as `GetTask` could use
requests, at the price of a second path with its own failure rules. That was not tried.

Clients need not collect their results, so open carriers could reach the node's limit of 262,144 tasks within a day at three
messages a second. The connector therefore keeps at most 32,768, and closes the oldest.

Bodies pass as text. The types of `a2a-lf` cover only 1.0, and decoding into them would replace the agent's own validation errors
with ours. The crate supplies method names, error objects and the status of a failed task. With this design the test kit's first
run through two hubs matched the direct run in all 263 tests. A client and an agent on the separate `a2a-sdk` 0.3.26 worked too,
including a restore during a stream.

## No replay

The specification lets agents deduplicate by `messageId`, and does not require it. Each point that could repeat a request
was decided by itself:

| Point | Rule |
|---|---|
| Connector to its node | Repeated under an idempotency key, which the node deduplicates. |
| Node to exposer | Claimed without `redeliver`. If the exposer dies, the result is `outcome_unknown`. |
| Exposer to agent, connection refused | Repeated, since no byte was written. |
| Exposer to agent, any later error | `outcome_unknown`. |
| A pooled connection that the agent is closing | It looks like a crash. uvicorn closes after 5 s and gunicorn after 2 s, so the exposer drops idle connections after 1 s. |

The last row has a cost: an agent that closes sooner can cause a failure that a retry would have hidden. A duplicate side
effect is worse than a reported failure.

## What is refused

A plain HTTP tunnel would let a peer reach every path of the agent's server, so the exposer admits only the paths in the card.
Push notifications would make the agent post content, unsealed, to a URL that the peer chooses. All callers reach the agent from
one address, and an agent without authentication shows each the others' tasks, so `expose` has no default for who may call.

## What the connector answers by itself

It served the last card and its own failed tasks to any caller, on the assumption that `Authorization` is the only credential. The
test agent had no authentication, and nothing but the conformance suite runs the gateway. A card can name any header or query
parameter as its credential, so the rule is now inverted: all that is forwarded counts, except twelve headers that cannot identify a
caller. Only a card fetched without credentials is kept.

Tying a failed task to its credentials alone would have let a renewed token continue that task. So other credentials are checked by a
`GetTask` at the agent, and get the gateway's answer only if the agent shows them the task.

## Abandoned calls

The connector read a message's stream to its end without a client, to learn how the task ends. Each such stream kept a slot of
`--concurrency`, and so did `CancelTask`, the only call that could have ended it.

| Option | Problem |
|---|---|
| Cancel the carrier | A restore would no longer fail the A2A task, and a waiting request would not be delivered. |
| Free the slot, and keep reading | Connections to the agent grow without bound. |
| Tell the exposer, which closes its connection and keeps the carrier | Chosen. The agent sees what it would see of a direct client. |

Cancellations also got a queue of their own, since connected clients can fill all slots too.

## A call for the wrong kind of agent

A2A calls use the queue `a2a`, and plain tasks the unnamed one. A request for the wrong one looked like a request for an offline
agent, and waited for a day.

| Option | Problem |
|---|---|
| A short timeout for the first answer | Calls could no longer wait for an offline agent. |
| Each kind of server rejects the other's queue | One agent can have both, and one of them can be offline. |
| The node records which of the two an agent has ever read, and fails a request after 10 s if that is only the other | Chosen. |

The price: an agent that gets its second kind of server must start it within 10 s of the first request for it. An upgraded store has
no records, so the same holds once after the upgrade. Plain messages are exempt, since `zoweave receive` may read them at any time.
