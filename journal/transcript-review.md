# Review of transcripts and superseded mail

A model that wrote neither tested [transcripts](task-transcript.md) and [superseded mail](superseded-mail.md) as a user, on real processes with a debug build. Each case ran once, on a busy machine.

## Found

| Bug | State |
|---|---|
| [58.1](bugs/58.1-chunk-fails-task.md) A large chunk or half a surrogate pair fails its task | Fixed |
| [58.2](bugs/58.2-reported-attempt-is-ignored.md) Two attempts under one consumer name are concatenated | Fixed |
| [58.3](bugs/58.3-command-exits-at-restart.md) `task open --wait` exits when the worker restarts | Fixed |
| [58.4](bugs/58.4-deleted-dead-letters-keep-space.md) Deleted unverified dead letters block later mail | Fixed |
| [58.5](bugs/58.5-unread-tasks-block-the-read-one.md) Unread tasks block the task that is being read | Partly fixed |
| [58.6](bugs/58.6-invalid-index-fails-other-tasks.md) One invalid index fails the reads of all tasks | Fixed |
| [58.7](bugs/58.7-retired-worker-loses-output.md) A worker's retirement loses its unread output | Fixed |
| [58.8](bugs/58.8-emergency-rotation-discards-lost-mail.md) A restore and an emergency rotation discard mail without a dead letter | Open |

58.3, 58.5 and 58.7 affect programs of 0.3, by its code; they were not run against it.

## Transcripts

A Python reader compared each concatenation and index with the expected ones. The workers were in Python and TypeScript.

| Case | Result |
|---|---|
| 9 streams of 1,500 tokens with multi-byte characters, and 7 random faults: kills of the worker, of nodes and of hubs, ordinary and emergency rotations on both sides, and a mix of these. Readers were fast, slow, or resumed at random. | All whole, and no dead letter |
| The same, while both home hubs are emptied in turn | All whole |
| The same, with a restore of either node | A correct prefix, then `restored` or `peer_restored` |
| 600 MB to a reader at 20 MB/s | Whole. Afterwards the requester's store had 590 MB, which it may keep until the deadline, and the worker's 1 MB. |
| 150 MiB between two disks of 64 MiB | Whole, in 58 s |
| 20 tasks with 2,500 updates each, read in turn | Whole |
| Cancellation while the writer waits; 20 canceled floods on a disk of 200 MiB | Nothing stays pending, and the worker closes. |
| A completed, unread task, then a rotation, kill or restore of the requester, or a rotation of the worker | Whole |
| The same, then a restore of the worker | A reported gap after 7 s, the result, and 21 dead letters |
| A second reader of 70 MiB after the first, on a disk of 400 MiB | Reported gaps. Eviction within a task does not follow the index, so there are many small ones. |
| 40 tasks with 15 questions each, whose progress notes cross them, while both nodes are killed twice | Each answer reaches its question, and the notes stay in order. |
| A repeated idempotency key; indexes within, at and beyond the end | As documented |

## Programs of 0.3

| Tests of 0.3 | Result |
|---|---|
| Conformance cases for async Python, with its library and the new node | 72 of 72 pass. |
| Task, pool and example cases for TypeScript, with its library and the new node | 42 of 43 pass. In `test_former_attempt_does_not_settle_the_input_of_the_next` the driver exited once, for an unknown cause; 11 repetitions passed. |
| Conformance cases for async Python and TypeScript, the examples and MCP, with the new libraries | 9 runs of 5 cases fail, and the others pass. Two expect a loss that no longer happens, and one the exact list of MCP tools. One expects the worker's unread input in `claimed_count`, and one that a result is `delivered` before a handle reads it. The examples pass. |

## Superseded mail

50 messages were in the sender's backup and 200 were not. They waited in a mailbox or an inbox.

| Case | Result |
|---|---|
| A restore from the backup or empty; two restores; a rotation of either kind before it; a stopped sender; a crashed recipient; a lifetime of 15 s; 20,000 lost messages | Each message is delivered or an unverified dead letter, within 12 to 21 s. No queue counts one, and no retry offers one. |
| A restore, then an emergency rotation | The inbox's messages are dead letters. The mailbox's 200 vanish (58.8). |
| A restore, then a retirement | The 200 are dead letters. The mailbox's 50 others reach no consumer and no dead letter; their sender still had them. |
| 3,000 messages, a rotation of either kind, and a sender that is killed and down for 25 s | All delivered in order, with no dead letter |
| A copy of the sender's directory sends 100 messages before the owner's return, and 100 after it | No consumer gets one, also not after `retry --skip-sender-check`. The first 100 are dead letters, except as in 58.8. |
| 150 MiB for a disk of 100 MiB | 58.4. The first dead letters took about 45 s. After the fix, their deletion lets the hub's other copies follow at about 1 MiB/s, and the sender's new mail still waits behind those. |

The reproducer of [50.1](bugs/50.1-restore-discards-held-mail.md) passes with "0 received": all 1,000 messages are dead letters. They are reported, and not yet delivered.

## Reproducers of earlier bugs

| Directory | Result |
|---|---|
| `delivery`, `messaging`, `gateways` | None of the 65 shows its bug. |
| `clients` | 37 of 39 pass. `python_large_float_stops_server` ends with a harness error, as at 8e19ad32. So does `unread_updates_fail_result`, which is new: it waits until the library has claimed the unread updates. Without that wait it passes, with 66,000 of them. |

## Not tested

Forged copies, which need a modified node. The Rust library, MCP and A2A streams were checked only by the conformance suite and the reproducers.

## Wrong guesses

- A canceled task seemed to leave its unread entries in the inbox. The node finishes them.
- A retired worker's entries were sometimes readable after `pin_advanced`, which looked like a revoked key's content. A retirement is two key events, and the entries had been sealed again between them.
- Four tasks on a disk of 100 MiB seemed enough for 58.5, but they are only slow. Its test has twelve.
