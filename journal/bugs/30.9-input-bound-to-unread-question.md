# 30.9 Input from a handle that has read no question is skipped after a redelivery

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A requester sent further input while the worker's first question was unread. The worker died. The next attempt skipped that input
as an earlier attempt's answer, and completed the task.

## Cause

A handle sets `is_follow_up` only once it has read a question, so the node binds its earlier input to the open question.

## Fix

A handle from `open_task` sets `is_follow_up` unless it has read a question that it has not answered. A resumed handle leaves the
choice to the node until it reads a question, since an earlier process may have read one.

## Tests

In `tests/regressions/test_question_binding.py`:
`test_input_that_precedes_any_read_question_reaches_the_next_attempt`.

## Cost

A program that learns a question by other means than its handle must pass `reply_to`. Only the Python library has a test of it.
