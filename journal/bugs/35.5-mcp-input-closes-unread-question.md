# 35.5 A model's input closes a question that it has not read

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A model opened a task and sent further input while the worker's first question was unread. The input named that question, and
`get_task` showed `input_required` without a question.

## Cause

The fix of 30.9 covers only the libraries. `bind_update` in `mcp/tasks.rs` sets `is_follow_up` only once the model has read a
question.

## Fix

For a task that this run has opened, an update is a follow-up until the model has read a question, as in the libraries.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_input_of_a_model_answers_no_unread_question`.

## Cost

A question that only another process has read must be read with `get_task` before its answer.
