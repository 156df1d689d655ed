# 30.5 The model's answer goes to a question in a discarded result

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

The model had read one question. A cancellation crossed the `read_inbox` result that held the next, and the model's answer named
that next question.

## Cause

`hold_message` records a question as read when it builds the result, and `handle_cancellation` does not undo that.

## Fix

None was attempted. While the last question's result is cancelled, refuse an update without `question_handle`, since the server
cannot tell which question the model saw.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail:
`test_model_does_not_answer_the_question_of_a_discarded_result`.

## Cost

None.

## Remaining

An MCP answer goes to a question that the model never saw if a cancellation crossed the result with that question.
