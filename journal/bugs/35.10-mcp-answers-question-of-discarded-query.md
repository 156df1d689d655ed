# 35.10 The model's answer goes to a question in a discarded `get_task` result

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

The model had read one question. A cancellation crossed the `get_task` result that held the next, and the model's answer named
that next question.

## Cause

The fix of 30.5 covers only claimed messages. `add_message` in `mcp/inbox.rs` records a question as read without its call's id.

## Fix

A question that only a cancelled `get_task` has returned is uncertain, like one of a cancelled `read_inbox`.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_model_does_not_answer_the_question_of_a_discarded_query`.

## Cost

After such a cancellation, an answer needs `question_handle` or another read.
