# One transcript per task

## Problem

Each library and the MCP server implemented task conversations on top of the inbox's claims: which updates to hold, evict or release, which question
an input answers, and which input a redelivered handler may see. That logic caused 41 of 326 bugs, and each fix had to be made four times. It also gave wrong results:

- A reader at 20 MB/s got 468 of 600 MB from a completed task. The library claimed everything into memory, and discarded what exceeded 256 MiB.
- After a worker's crash, requesters got tokens 0 to 9 and then 0 to 19, all marked as attempt 1. An update did not carry the worker's attempt.
- 200 streams of 50 tokens a second delivered 18 a second, 4 s late. Each token was a message, and each message waited for a hub's confirmation at both ends.

## Design

| Part | Decision |
|---|---|
| Entry | A row with the message's id, the attempt, the gap before it and the last question so far. The inbox keeps the body. |
| Append | At the requester, when the update takes effect. At the worker, when the handler reads. |
| Read | Stateless: agent, task, `request_send_id`, attempt and index. It changes no outcome. |
| Acknowledgement | One index per transcript. A budgeted job derives the messages' outcomes from it, also after a crash. |
| Gap | The sender numbers its updates, so a loss anywhere between the two applications is counted. |
| Answer | An update has the range that its sender has read since its previous one. The node finds the last question in it with one row. |
| Poll | A reader's reads stay open in the node until they are answered, so a poll carries only new ones. |
| Disk | Unread entries are unfinished messages, with the inbox's shares. Read ones have a quota, and yield to new mail. Index rows are charged below the account that admits messages. |

An unread entry is an unfinished message in the state `InTranscript`. That choice kept deduplication, resealing, expiry, blocks and the disk shares as they
were, and `delivered` still means that the application has read the update. It also is the flow control: the writer's pending updates are exactly what the reader has not read.

The worker's transcript is what its handlers were given, not what arrived. Whether an input is the answer depends on the questions that the handler has
asked when it reads, so an index that was fixed on arrival could not be read in order. A page still has many inputs, unless a further question could change the decision.

A requester's read waits for no hub. A restore that causes no recovery yields the same indexes again, because the worker's order determines them, and the
receipt waits for the session log. A worker's read logs a claim first, as a poll does: its handler acts on the input, and the sender must not be told otherwise.

## Rejected options

| Option | Reason |
|---|---|
| The node acknowledges each update on arrival | It halves the calls, but `delivered` would no longer mean read, the A2A gateway's probes would always succeed, and flow control would need a message of its own. |
| A read is a claim by an internal consumer | A claim belongs to one consumer and ends with its lease. That is what lost updates before. |
| Copy the body into the transcript | Each payload would be written twice. |
| A poll lists all cursors each time | 5,000 idle tasks would cost about 700 KB per token. |
| One long poll per task | Behind a proxy without the call stream, each needs a connection (11.17). |
| Address a task by its send id alone | The peer chooses a request's send id, and can repeat that of a task in the other direction. The pair with the task id cannot collide. |
| Derive the task id from the send id | It would end the remainders of 20.1 and 35.2 for callers that pass no `request_send_id`. But the API promises that the key determines the id, a retry after a restore would name another task, and A2A markers are found by that id. |
| Drop or deduplicate an earlier attempt's output | A handler that continues from a checkpoint does not repeat it, and the node cannot tell. Both kinds need the marker. |
| Only mark the attempt on each update | An existing loop that concatenates would still be silently wrong. So one read fails, and `allows_restarts` is the opt-out. This is the one intended break. |
| Show an ended task's unread entries without the sender's check | A revoked key's content would reach a reader. The read waits for a new copy instead, and reports a gap once the update is stranded. |
| Refuse a writer in the node | `backpressure` blocks the whole stream, and so the other tasks with that requester. |

## What remains of the bugs

5.7, 11.1, 35.6 and 35.8 are fixed. 11.8, 20.1, 30.10 and 35.2 remain for HTTP and command-line callers that omit `attempt`, `request_send_id` or `read_range`: the node gets the same
calls in the right history and the wrong one, and refusing them would break programs of 0.3. No library handle omits them.

The MCP server still tracks which question the model has seen. It delivers through `read_inbox`, and a cancellation can cross a result, which only that server can know.

## Measurements

All are from a shared machine of 32 cores at a load of 80 to 200, so differences under about 30% are noise. The new build also has other changes since 0.3.

A task's round trip, as the median in ms for 0.3 and for the transcript, in alternation:

| Interface | 100 B | 8 MiB | With a question | With 50 updates |
|---|---|---|---|---|
| Rust | 37, 38 | 418, 422 | 105, 96 | 69, 65 |
| Async Python | 41, 42 | 508, 581 | 106, 86 | 76, 78 |
| Blocking Python | 50, 38 | 634, 581 | 105, 104 | 592, 554 |
| TypeScript | 43, 32 | 689, 612 | 131, 95 | 63, 50 |
| HTTP | 37, 37 | 306, 291 | | |
| MCP | 46, 44 | 292, 318 | | |
| A2A | 48, 35 | 841, 902 | | |

200 tasks of 50 tokens a second, with 6 hubs, 6 nodes and 200 worker agents, all pinned to 3 cores that other programs also used:

| Call | Tokens/s per task | Delay p50, ms | Delay p99, ms |
|---|---|---|---|
| `send_update` of 0.3 | 29 to 37 | 900 to 1,800 | 1,700 to 3,000 |
| `write`, async Python | 49 | 68 to 144 | 150 to 388 |
| `write`, TypeScript | 49 | 81 to 171 | 221 to 555 |
| `write`, not pinned | 49 | 37 to 58 | 119 to 205 |

**The goal of at most 100 ms is missed.** A merged update costs about 0.65 ms of CPU, because each agent's update has its own confirmation and receipt at the hubs. A
writer spaces its updates at four times the node's commit time, and at most 50 ms, so a lone stream has a p50 of 30 ms. `send_update` is no faster than before.

`benchmark_streams.py` has one worker agent and no pinning. At 200 tasks of 50 tokens a second, its p99 was 92 to 108 ms for Rust, TypeScript and async Python, and 325 to
662 ms for blocking Python, whose 200 threads share the GIL. At 250 tokens a second, only blocking Python falls behind: it writes about 15,000 a second.

The task cases of 0.3's conformance suite pass with 0.3's libraries against the new node (141 of 141).

## Wrong guesses

- The blocking `write` first waited for the event loop on each token, and 200 streams were 3.5 s late. It now waits once per 16 KiB.
- Reads seemed fit for an ordinary background job. Under load they waited behind the node's other jobs, so theirs is urgent. At a lower load, a comparison showed no gain.
- The window first held back a task's result too, which then waited for a reader that might never come. Only chunks wait now.
- A handle seemed to need no buffer. But 0.3 kept a result in memory for a program that awaits it long after the deadline, when the node has deleted the task. An idle handle now fetches its entries at the deadline.
- A handle of a replaced task first got `task_ended`, where 0.3 gave that task's own reason. The transcript now keeps the end.

## Open

**A resumed worker twice did not start the third attempt,** under heavy load, and the cause is unknown. The cases are
`test_resumed_worker_starts_the_attempt_that_follows_another_worker[rust]` and `test_resumed_worker_skips_the_answer_to_another_attempt[True]`, which passed 56 and 108 reruns.
The stores of the second show an open task whose request is back in its queue, and no claim by the resumed worker. So either that worker no longer polled, or the node
did not serve it. Its lease also expired about 7 s earlier than an open poll allows, as if its connection had closed while it was stopped. That test now prints the worker's exit status and the queue's consumers.

**The window is per task, and the inbox's share is not.** A requester that reads many large streams one after the other can deadlock: the unread entries of the others fill
the share, as 20 streams of 40 MiB did on a disk of 300 MiB. [58.5](bugs/58.5-unread-tasks-block-the-read-one.md) has the later fix, and [token-streams.md](token-streams.md) and [workers.md](workers.md) the later work.

## The Rust client's prefetch blocked reads

The prefetch that starts at a task's deadline held the handle's lock while it waited for the next page.
If the client's clock was ahead of the node's, the task was still open, so a call could not take a
message that was already buffered. The upgrade test, whose processes run with their clocks set back,
hung in 21 of 24 simultaneous runs. The first guesses, a race with the acknowledgement and a lost poll,
were wrong: the node's log showed the complete page. The prefetch now releases the lock to any caller.
The Python and TypeScript clients have no such lock.
