# Workers: many agents, retries, suspended tasks and children

## One poll

The inbox's poll already took any number of agents. Each `agent.serve` had its own consumer, poll and lease renewals, and 5,000 idle ones took a core.
`client.serve` has one consumer, and all of a client's tasks share one poll of transcripts. An agent's stream of outcomes closes after 30 to 60 s without a waiter.
Merging the consumers of `agent.serve` was rejected: each has its own lease, limit and failure, which a program can observe.

With 5,000 agents on a busy host, `benchmark_workers.py` measured at most 0.1% of a core for the idle worker and 0.2% for its node. A first request to one of them took 23 to 27 ms in the four
clients, and a task with two suspensions 61 to 117 ms.

An agent that has used `request` still keeps a consumer for its replies.

## Suspension

| Option | Verdict |
|---|---|
| Acknowledge the request, and let the next input start a handler | No new state in the inbox. But the input would have to hold the task as a request does, in seven places, and would bypass the selection that keeps stale answers from a handler. |
| Return the request as a new attempt | The requester would see a restart, the answer would be to an earlier attempt, and each approval would count toward `max_attempts`. |
| Return the request as the same attempt | Chosen. Claims, leases, redelivery and restores apply as they are. |

A row per postponed message decides, and each claim checks it. The state `Suspended` only keeps the message out of its stream. So a start, a new copy or a stranded key may
return the message to its queue without waking it. The row's count is added to `restart_count`, so a repeated settlement cannot end the next claim.

A handler has acted on a suspended request, so its failure must say `may_have_been_processed`, and a restore must treat it as claimed. All such rules test `failed_attempt_count > 0`.
The count's highest bit therefore marks a suspension. A new field would have changed the rows of five tables.

The checkpoint travels with the question, since a settlement cannot be refused and a full disk must be able to refuse it.

## Retry

A retried message blocks its stream, since order is promised. A retried task's request does not: its first attempt has started in order, and an hour's delay would stop all other tasks of its requester.

## Children

The node cancels them, not the library, since a suspended or dead worker runs no code. The parent is explicit: an implicit one would cancel tasks that programs of 0.3 expect to continue.

## MCP still tracks questions

Its state is which tool results the client has kept: a cancellation can cross a result, and the client then discards it. The node sees the same calls either way, so moving the
decision there would reopen 30.5, 35.5 and 35.10. `read_range` would only rename that state.

## Where a message's time went

Most deliveries are reported by a [token](receipt-tokens.md), which has no content. The first version put the times only into sealed receipts, and its test found none.
A sealed receipt for each slow message would cost a signature exactly when a backlog drains. So the times follow the token, masked with the send id, which no hub knows.
They have a fixed length, since a missing claim time would tell a hub that the message belongs to a task. They cost 16 bytes per receipt and about 5 per stored outcome.

A probe answered `Queued` or `Claimed` for a message that waited for a notice or for its hub's confirmation, so `doctor` blamed the consumer. Both now have their own answer.

The Rust library has no OpenTelemetry support. The crate's globals are per version, so it would need an optional feature that no build of this workspace enables.

## The hang of a resumed worker

`test_resumed_worker_skips_the_answer_to_another_attempt[True]` passed 340 further runs at a load of about 100. The two hangs, and the one unexplained exit of a TypeScript driver
in the [review](transcript-review.md), were all in tests that stop their worker with a signal. A worker that was killed meanwhile would explain the early end of its lease and the missing claim. That is a guess.
