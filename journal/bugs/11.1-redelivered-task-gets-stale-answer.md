# 11.1 A redelivered task completes with swapped answers

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

The second attempt read the answer to the first attempt's second question as the answer to its own first question.

## Cause

An input did not name its question.

## Fix

A task update has `reply_to`. The node sets it from the entries that the requester has read, and selects the worker's input when its handler reads
([transcripts](../task-transcript.md)). A redelivered handler that has asked a question skips the answers to other questions. One
that has asked none gets them, since it may continue from a checkpoint.

A Rust handler can detach its task, which then stays open. Its input too is `delivered` only once it is read, and a skipped answer fails as `skipped`,
which ends the task at neither node. Release 0.3 acknowledged that input on arrival, before it could know whether a read would skip it.

## Tests

In `clients/conformance/test_task_updates.py`: `test_redelivered_task_skips_the_answer_to_an_earlier_attempt`.
`test_skipped_answer_before_a_large_backlog_is_not_delivered` in `tests/regressions/test_task_limits.py` covers a large backlog (11.2).
Both tests in `crates/cli/tests/cli/detached_tasks.rs` cover detached tasks, and so does
`later_attempt_gets_the_early_input_and_skips_the_earlier_answer` in `crates/sim/tests/scripted/messaging/transcripts.rs`.

## Cost

A skipped answer fails only when the handler ends (16.1), because a rejection would fail the task.

The wire format has one more failure reason.

## Failed attempts and wrong guesses

The Rust library first acknowledged a skipped answer if the handler detached its task. No settlement of that time was right: an acknowledgement or an
eviction reports `delivered`, and a rejection, or a release that the server then rejects, ends a task that must continue. Keeping the claim until the
task ends was rejected on reading: the server's exit would release it, and after a node's restart it would take a slot of `max_in_flight`.
