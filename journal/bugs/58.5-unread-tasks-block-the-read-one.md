# 58.5 Unread tasks block the task that is being read

State: partly fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

A requester with a disk of 300 MiB opened 20 tasks that each write 40 MiB, and read them in turn. The first task had not ended after 120 s.

## Cause

A writer's window is 16 MiB per task, but all tasks of a worker share one limit in the requester's inbox. Once unread entries reach it, the hub keeps the worker's whole stream,
also the updates for which the reader waits. The libraries of 0.3 moved up to 256 MiB into memory, and discarded the rest.

## Fix

All tasks with one requester share a window of 24 MiB, which the worker's node counts, so it also covers a pool of processes. Beyond it the node answers each update with
`is_peer_behind`, and a writer then leaves only 64 KiB or one update unread. The task that is being read still sends 1 MiB per round trip.
The requester's inbox also takes an update beyond its shares if the task has no unread entry, so other workers' output blocks nothing.

The rejected fix was to drop the bodies of unread entries, which their sender still has, and to ask for them again at the read. It has no limit at all, but needs a new
receipt and changes how copies replace each other.

## Tests

`test_tasks_can_be_read_one_at_a_time` in `tests/regressions/test_libraries.py`, with 12 and 20 tasks of one worker, and with 16 workers.

## Remaining

A requester that reads its tasks one at a time stalls if one worker has more unread tasks with 1 MiB of output than its share of the inbox holds: about 8,000, or one for each 5 MiB of free disk.

Nothing is lost, and reading or canceling the other tasks ends the stall.
