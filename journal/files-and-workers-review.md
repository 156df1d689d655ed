# Review of files, workers and the smaller records

A model that wrote none of this code read it, and then ran programs against real processes, mostly through the async Python library.
The commits were ed3ac48e and 28ecd26b (files), 9d92769a and 366da3cd (workers), da1c7385 and deb7080d (records), and c8ca0468 (sealing and opening on workers).

## Findings

Each came from reading the code or from a small program, and then failed as a test. No handler ran twice unless it asked to, and no task continued after a restore.

| Bug | Effect | State |
|---|---|---|
| [72.1](bugs/72.1-retried-task-loses-input.md) | A retry loses a task's input or its approval, or gives the handler another message for it. | Fixed |
| [72.2](bugs/72.2-concurrent-saves-replace-each-other.md) | Concurrent saves to one path all succeed, and one content remains. | Fixed |
| [72.3](bugs/72.3-unread-file-is-deleted.md) | A read of a file's end, or a restored sender's retry, deletes an unsaved file. | Fixed |
| [72.4](bugs/72.4-dead-letter-lacks-its-file.md) | A dead letter without its file is retried. | Fixed |
| [72.5](bugs/72.5-restart-reorders-waiting-files.md) | Files that wait for space deadlock after a restart. | Fixed |
| [72.6](bugs/72.6-canceled-task-fetches-its-file.md) | A cancellation does not end the transfer of its request. | Fixed |
| [72.7](bugs/72.7-suspended-request-outlasts-recovery.md) | A suspended request stays claimed after a restore. | Fixed |
| [72.8](bugs/72.8-small-files-exceed-quota.md) | Small files ignore the quota. | Open |
| [70.2](bugs/70.2-withheld-claim-blocks-reused-key.md) | Seed 1000000007184: a withheld claim blocks a reused idempotency key. Another review found the same cause. | Open |

Most lie between two features that were each tested alone: a retry and a task's input, a cancellation and a file, a dead letter and a file.

## What held on real processes

| Case | Result |
|---|---|
| 900 messages under 0.3, an upgrade, and the same sends again | The same outcomes and send ids |
| Then a restore of the sender to a backup of 0.3, and 1,000 retries | Only the 100 new messages were offered, in order. |
| A sender is blocked during a transfer, and sends another file | The recipient had no file after 3 s, and took no further one. The sender's copies were deleted. |
| Files as a task's request, input and result | Exact content. Each fails its task as `too_large` beyond a quota. |
| A cancellation during the transfer of an input or a result | The recipient deletes its parts, and the next task runs. |
| A restore of either side, with a task suspended or awaiting its retry | The task fails, and no handler runs. |
| Emergency rotations during a retry's delay or a suspension | The delay, the order and the answer stay. |
| 300 messages, of which every seventh is retried | In order, with no further run |
| 30 suspensions with immediate answers; empty checkpoints | Each input is read once. |
| After the fixes: one poll for 100 agents, 2,000 messages and 100 suspended tasks with retries, and six crashes of the node | Exactly the requested attempts ran, in order. |
| A suspended parent, and a restore of its requester or its worker | The child's handler stops. |
| `send` and `receive` with 0 bytes, 256 KiB, one byte more and 16 MiB + 1, odd names, and an output file that exists | Exact content. The existing file and the message stay. |

## Wrong guesses

- A task's result could take effect before its file has arrived. It cannot: an update gets no ordinal until its sender check passes, and that awaits the file.
- A key that is revoked while a worker opens a batch could be accepted. The worker only computes, and each arrival passes all checks afterwards.
- The smaller records could have caused the seed's failure. It reproduces at 26ebe510 with the changes of 66d0d96a to 8775c01e, and release 0.3 has the rule that causes it.

## Left as it is

- An upload is kept for an hour only until its first send, and then for 10 s. The libraries' comments promised the hour, and now say that the payload is for one message.
- Input that precedes a suspension resumes the task at once, and the handler reads it before the answer. A question without a suspension behaves alike.
- A requester's restore turns a suspended request into an unverified dead letter, although a handler had run.
- By the code, a batch that a worker is sealing when its recipient's rotation arrives still leaves under the old encryption key. This was not reproduced.
- By the code, a crash in the step after a suspended task's failure can leave its request claimed until the deadline.

## Not checked

- MCP's directory was only read. It opens each component without following links, and its own tests cover `..` and symbolic links.
- A2A's file parts, beyond the existing tests.
- The Rust, TypeScript and blocking Python libraries, beyond the existing conformance cases and 72.2.
- The shared window for unread output (9d92769a).
- The retention scan and the batches on workers were only read. No real process had enough records for a scan, and no rotation was timed into a batch.
- Full disks, standbys, dishonest peers, files above 60 MiB, and any speed.
