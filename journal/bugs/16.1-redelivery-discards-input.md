# 16.1 A redelivered task discards unread input as `delivered`

State: fixed

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

Input that followed an answer was skipped by the next attempt. Its sender learned `delivered`, and the task hung.

## Cause

The fix of 11.1, in all three libraries. A handle marked all input after a question as its answer, and a worker acknowledged
the answers that it skipped.

## Fix

Only the first input after a question is its answer. A skipped answer stays claimed, and ends like all unread input: it fails as
`task_ended`, unless a Rust handler has detached its task.

## Tests

In `clients/conformance/test_task_updates.py`: `test_only_the_first_input_after_a_question_is_its_answer`,
`test_redelivered_task_skips_the_answer_to_an_earlier_attempt`.

## Cost

A skipped answer has no outcome until the handler ends.
