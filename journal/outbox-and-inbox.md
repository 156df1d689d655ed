# Outbox and inbox: what is in memory, and what a timeout resends

## The problem

A sender owns each message until its receipt arrives, so a recipient that is absent for an hour leaves
its whole mailbox unfinished at the senders too. A backlog of 1,000,000 messages must not cost memory in
proportion. Each transmission must name the latest earlier unfinished message to the same recipient, and
messages finish in any order. Most streams hold one message for a few milliseconds, so the structure must
also be nearly free when it is small.

The options below were compared on paper before the first implementation. Measurements are in
[message-path.md](message-path.md).

## The backlog's structure

| Option | Why not, or why |
|---|---|
| An ordered map in memory for each stream, and a timer for each message | The simplest. Memory grows with the backlog, and a hub's restart touches every message in one step. |
| Transmit only a window of each stream, and keep the rest in the store | Bounds memory for one stream but not for many. A sender that goes offline has handed only the window to the hub, which defeats the mailbox. |
| Rows keyed by stream and position, with a reverse scan for the predecessor | A scan merges the write buffer with SQLite, on every transmission. A point read of a recent row does not touch SQLite. |
| **A doubly linked list in the store, with its ends and a cursor in memory** | Chosen. Point reads only. Removing the head or the tail writes no neighbour. Resending a stream is one assignment, and the link's window paces it. |

The inbox mirrors it: a blocked message is named in its predecessor's row, and only ready messages are
indexed in memory. That is one message per sender. A side effect is that senders take turns, so a flood
from one does not delay the others.

The cost is a scan of all unfinished rows at each start, since no row describes a stream.

## What a timeout resends

Every loss that we know of has a signal: a hub announces its restart, a recovery is a rotation, a gap is
reported by the recipient. The timer covers the rest, and its usual cause is a recipient that is absent or
overloaded. Resending everything on a timeout would double the load exactly when latency exceeds the
timeout, and that raises the latency further.

So a timeout sends two probes for each stream. The head alone is not enough: it may sit in a slow handler
while everything behind it is lost. The tail makes the recipient report a gap. Lost receipts leave no gap,
so a third rule covers them: if a probe finishes without the recipient having said that it was queued, and
the stream then stalls again, the whole stream is resent. In the simulator, 100 silently lost messages or
receipts are recovered within 7 s, and a consumer that holds 200 messages for 65 s causes 10 extra copies.

## Cases that the first design of the rules missed

- **A failed message in the middle of a stream.** A is lost, B waits for A and expires, C names B. If
  "final" satisfied C, it would overtake A. B's record therefore passes its unmet predecessor on.
- **`not_claimed` needs the hub's confirmation too.** A lease expires, the consumer's late
  acknowledgement gets `not_claimed`, and it forgets the message. If the node is then restored to just
  before the expiry, with no version reported in between, it offers the claim again.
- **A later copy must replace the content with the tip.** Ids that derive from idempotency keys can be
  guessed. If a copy under the new key refreshed only the tip and the notice, a thief's unclaimed content
  would be shown as verified under the owner's new key.
- **An old `expired` receipt can meet a retried message.** A restored sender gives the retry a later
  expiry. It ignores an `expired` receipt for an earlier one, or it would report "not processed" for a
  copy that is still live.
- **A restart between a recovery and a retry.** "Recovered since this start" is not enough to distrust a
  retried send, so the time of the recovery is stored.
- **A full inbox can deadlock.** If all its messages wait for a predecessor or a new copy that is further
  back in the mailbox, refusing deliveries blocks them until they expire. An inbox counts as full only
  while each of its consumers has something to claim.
- **Order across queues.** With one order for each pair of agents, a reply queue whose consumer has gone
  would block the pair's other messages for a day. Order holds within a queue.

One bug got past the first implementation and its tests, and was found by reading it again. The inbox
stored "below the fence" as a flag on arrival. A restored node could expire a message from its backup
before the hub's verdict, and then report it as not processed. The comparison with the fence now happens
when the receipt is sealed.
