# Containing floods

A flood from one sender or hub must neither delay nor evict the others' mail. Quotas that refuse and never evict settle
the second half. Three things broke the first.

## Hubs shared a mailbox's queues

A mailbox had 64 queues, and each hub's senders hashed into 8 of them. With one flooding sender, which is what the test
had, that looks fair. A hub that floods from many senders fills all 8, so by the arithmetic one in eight senders of the
other hubs waits behind it, and so does every receipt, since receipts had one queue. A new test queues 640 envelopes of
64 KiB from one hub, then 68 small ones from four others, and counts the flood's envelopes that the last of those overtakes.

| Option | Result |
|---|---|
| 64 shared queues | It overtakes 0 of 640. |
| One queue per sender | Not built. A hub can invent senders, so it would get any number of turns, and one cursor in memory per envelope. |
| Turns by hub, then by sender | Not built. It is exact, but needs a second level in the scheduler, and still one cursor per invented sender. |
| 16 queues and a receipt queue per sending hub | Chosen. It overtakes at least 572, which the test asserts. Each queue key grows by 3 bytes. |

One in 16 senders of the flooder's own hub still shares its queue in that mailbox. For the queues to a peer, whose senders
are authenticated, it is one in 1,024.

## The quotas assumed a large disk

One sender must be able to queue a million messages, so its quota is 4 GiB. On a smaller disk it could stop the whole hub.

| Option | Result |
|---|---|
| Document a minimum disk size | 24 peers at 8 GiB need 192 GiB, and the default stays unsafe below that. |
| Lower defaults | They refuse legitimate backlogs on large disks. |
| At most a quarter of the free space per sender | The first plan. A backlog of 2 GiB would need a 10 GiB disk. |
| At most 1, 2 and 3 times the free space for a sender, a peer and a mailbox | Chosen. They stop at 1/2, 2/3 and 3/4 of the disk, and a second flooder gets a share of the rest. |

The free space is measured once a second, so a fast flood can overshoot on a very small disk. The [security review](security-review.md)
later gave each invitation the same share as a peer.

## The connection cap did not bound descriptors

Unauthenticated links are capped at three quarters of the descriptor limit, and the oldest is evicted. With a limit of
256 and 400 connections in the backlog, the hub still logged `Too many open files`. An evicted link closes its socket
only when its task next runs, and one step accepted up to 1,024. The same error when the store opens a file is fatal.

The first fix accepted at most a sixteenth of the cap per step. It passed alone and failed on a busy machine: most links
run on a thread pool, so any number of steps can pass before their tasks run. The hub now counts evicted tasks until
they have finished, and accepts only while that count is below the sixteenth. Closed links that wait for their peer had
no cap at all, and now have the same one.
