# 20.2 An expired cancellation ends the next task with the same key

State: fixed

## Found by

An independent model that tested the message path.

## Symptom

The worker's side was `canceled` and the requester's stayed `submitted`. Queues counted expired messages.

## Cause

Messages were matched to tasks by id alone. The inbox's expiry index is in run time, so downtime delayed it.

## Fix

Each update carries its request's send id, and neither it nor its failure affects another task. A scan indexes the messages of an earlier process again when they expire.

## Tests

In `crates/sim/tests/scripted/messaging/reused_task_ids.rs`: `cancellation_of_an_earlier_task_does_not_end_the_next`, `messages_that_expired_during_downtime_leave_their_queue`.

## Cost

One byte for each message and about ten for each update. While messages of an earlier process expire, one scan of the inbox in 10 minutes.
