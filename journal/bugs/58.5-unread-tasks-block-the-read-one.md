# 58.5 Unread tasks block the task that is being read

State: open

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

A requester with a disk of 300 MiB opened 20 tasks that each write 40 MiB, and read them in turn. The first task had not ended after 120 s.

## Cause

A writer's window is 16 MiB per task, but all tasks of a worker share one limit in the requester's inbox. Once unread entries reach it, the hub keeps the worker's whole stream,
also the updates for which the reader waits. The libraries of 0.3 moved up to 256 MiB into memory, and discarded the rest.

## Tests

`test_tasks_can_be_read_one_at_a_time` in `tests/regressions/test_libraries.py` is expected to fail.

## Remaining

A requester that reads its tasks one at a time stalls once the others' unread output fills the worker's share of its inbox: 8 GiB, or about a quarter of the free disk.

Nothing is lost, and reading or canceling the other tasks ends the stall. A fix needs credit per task, which the requester's node derives from its free share.
