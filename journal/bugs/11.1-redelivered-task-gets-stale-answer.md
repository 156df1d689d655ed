# 11.1 A redelivered task completes with swapped answers

State: partly fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

The second attempt read the answer to the first attempt's second question as the answer to its own first question.

## Cause

An input did not name its question.

## Fix

A task update has `reply_to`. The libraries set it to the last question that the handle has read, and the node by
default to the open question. A redelivered handler that has asked a question skips the answers to other questions. One
that has asked none gets them, since it may continue from a checkpoint.

## Tests

In `clients/conformance/test_task_updates.py`: `test_redelivered_task_skips_the_answer_to_an_earlier_attempt`.
`test_skipped_answer_before_a_large_backlog_is_not_delivered` in `tests/regressions/test_task_limits.py` covers a large backlog (11.2).

## Cost

A skipped answer fails only when the handler ends (16.1), because a rejection would fail the task. Over 4,096 skipped inputs or 64 MiB of
them do fail it, as `rejected`.

## Remaining

The Rust library acknowledges a skipped answer if the handler detaches its task, as it does all input of a detached task. A release would
offer it to the same server again, and a rejection would fail the open task. `detaching_handler_acknowledges_no_skipped_answer` in `crates/cli/tests/cli` is expected to fail.

No settlement is right at that moment: an acknowledgement or an eviction reports `delivered`, and a rejection, or a release that
the server then rejects, ends a task that must continue. Keeping the claim until the task ends was rejected on reading, without a trial.
The server's exit would release the claim, with the same result, and after a node's restart it would take a slot of `max_in_flight`. A fix
needs a new settlement and a failure reason that ends no task at either node. There was no time to attempt that.
