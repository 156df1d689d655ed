# 30.9 Input from a handle that has read no question is skipped after a redelivery

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A requester sent further input while the worker's first question was unread. The worker died. The next attempt skipped that input
as an earlier attempt's answer, and completed the task.

## Cause

A handle sets `is_follow_up` only once it has read a question, so the node binds its earlier input to the open question.

## Fix

None was attempted. Let a handle from `open_task` set `is_follow_up` whenever it has no read, unanswered question.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail:
`test_input_that_precedes_any_read_question_reaches_the_next_attempt`.

## Cost

None.

## Remaining

Input that crosses a task's first question counts as its answer, so a redelivered attempt skips it.
