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

## Wrong guesses

- A handle seemed to need no buffer. But 0.3 kept a result in memory for a program that awaits it long after the deadline, when the node has deleted the task. An idle handle now fetches its entries at the deadline.
- A handle of a replaced task first got `task_ended`, where 0.3 gave that task's own reason. The transcript now keeps the end.

## The next steps

- **Many agents in one poll.** The route already takes any agents. The libraries have one reader per agent; it must move to the client, with the inbox's consumer.
- **Suspended tasks.** A handler's state would be one more kind of entry in the worker's transcript, and the request would return to its queue when an input arrives. Any worker then resumes at `read_index`: the selection state is already in the node, and `route_task` already runs at each claim.
