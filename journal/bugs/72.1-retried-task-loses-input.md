# 72.1 A retried task loses its input, or takes other input for an answer

State: fixed

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

A handler read an input or an approval, and then raised `RetryLaterError`. Its next attempt waited for that message until the task's deadline.
With `redeliver` and a checkpoint, the next attempt got input from before the checkpoint in place of the answer. Without either, it took a follow-up for the answer to its question.

## Cause

The node kept input for a later attempt only if the consumer had `redeliver`, but any handler can ask for a retry. And the selection of input ignored the checkpoint.

## Fix

Each input records its latest entry, and each attempt the entries from its checkpoint to its next question. A later attempt skips what precedes that range, and gets what is in it.
It reads delivered input from the transcript. If that is evicted, or its key was rotated since, the read reports a gap. A file that the earlier attempt downloaded may be deleted.

The rejected fix was to keep all input pending until the request is settled, as with `redeliver`. A requester's `write` would then stop at its window of 16 MiB.

## Tests

In `clients/conformance/test_handler_state.py`: `test_retried_task_reads_its_input_again`, `test_retry_continues_at_the_checkpoint` and `test_retry_without_a_checkpoint_gets_a_new_answer`.
