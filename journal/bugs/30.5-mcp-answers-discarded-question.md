# 30.5 The model's answer goes to a question in a discarded result

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

The model had read one question. A cancellation crossed the `read_inbox` result that held the next, and the model's answer named
that next question.

## Cause

`hold_message` records a question as read when it builds the result, and `handle_cancellation` does not undo that.

## Fix

While the result with the last question counts as cancelled, an answer without `question_handle` is refused. The next read repeats
the question. A task's cancellation is not refused.

## Tests

In `tests/regressions/test_question_binding.py`:
`test_model_does_not_answer_the_question_of_a_discarded_result`.

## Cost

A model whose client cancels finished calls sometimes needs a second call.
