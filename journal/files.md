# Files

## Problem

A payload ended at 16 MiB. A user's own chunking moved 2 GB in 38 s, and had to handle order, duplicates, restores and cleanup itself. [Files](../docs/files.md) are now one message.

## Designs

| Design | Roofline | Why not |
|---|---|---|
| Parts as ordinary messages | 263 MiB/s, measured for messages of 1 MiB | Hubs store the whole file for an absent recipient. Each part needs a claim and receipts, and delays the same pair's other large messages. It does work after the sender has gone offline. |
| **A manifest, and parts that the recipient's node fetches** | The link, or the nodes' disks. Hubs only forward | Chosen. Both nodes must be online together. |
| The same, with the bytes beside the store | One write for each node. `dd` wrote 2.5 GB/s with one sync, and 267 MB/s with a sync every 2 MiB | Backups, standbys, quotas and the simulator would each need code for a second kind of storage. |

Parts are rows of the store, so a node writes 2.09 GB for each GB: once to the log, once to a segment. The digest's state is committed with the parts, so a restart rereads nothing.
The recipient asks for what it lacks, which makes every crash, restore and rotation the same case.

An upload is named by its digest, so a repeated call resumes without any state in the application. That costs a pass over the file first, about 0.7 s for each GB.
We also rejected sending during the upload, since a pending message could then have incomplete content, and offering the message before the content, since a handler could then wait for an absent sender.

## What went wrong

- We assumed that a sender's node never has to say that it lacks a file. The first sweep failed 20 of 1,470 seeds: a restored recipient waited for a file whose message had finished. Hence `Missing`.
- A transcript kept its files until the task's deadline. It now keeps them until they are read.
- Parts filled the store faster than checkpoints emptied it, so the store stopped the node, and small messages had a p99 of 160 to 260 ms. Parts now wait while a checkpoint is due, and the p99 is 42 to 67 ms. With `curl`, which syncs its output only at the end, it is still 186 ms.
- The simulator's order check now lets later messages overtake a fetched file outside a task, as the protocol does.

## Where the time goes

Seconds for 1 GB with `curl`, in two runs on a busy machine. The phases are sequential.

| Digest | Upload | Node to node | Download | Last sync |
|---|---|---|---|---|
| 0.8, 0.8 | 2.3, 1.7 | 3.3, 2.3 | 2.2, 1.3 | 0.7, 0.7 |

The libraries now sync during the download. SHA-256 is 11% of a node's CPU time, and no function dominates. [The figures](../docs/performance.md#files) are for whole transfers.

## Open

- Overlapping the phases would gain most: the slowest alone runs at 300 to 440 MB/s.
- Syncing a segment every 32 MiB instead of 4 gave 180 MB/s against 172. Also allowing the window 25 ms of queueing instead of 10 gave 226 MB/s, with 91 MiB in a node. These are single runs, so we kept neither.
- The A2A gateway holds a body in memory.
- A killed save starts its local download again.
- After a hub's power loss, a transfer waits for its request timeout of 2 s.

## Consumers of 0.3

Their libraries cannot decode a file, so any peer could have stopped one. A poll now says `accept_files`. A default quota of 0 for upgraded nodes would have left out small files and new nodes,
and a JSON description in place of the payload would be acknowledged as `delivered` with its content lost. The message fails instead of waiting for another consumer, since it would block its stream.
