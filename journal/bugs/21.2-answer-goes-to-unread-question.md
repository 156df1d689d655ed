# 21.2 An answer from MCP or the command line goes to an unread question

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

A redelivered task asked a new question while the requester considered an earlier one, and completed with swapped answers.

## Cause

Only the libraries set `reply_to`. The node's default was the newest question, and any update of the requester closed that
question.

## Fix

A task keeps its last 16 superseded, unanswered questions. The default is the newest unanswered question that a consumer has
received, or else the open one. An update closes only the question that it answers. The MCP server names the last question that it
showed, also through `get_task`. `question_handle` and `--reply-to` name another one.

## Tests

In `tests/regressions/test_client_commands.py`: `test_command_answers_the_question_that_was_read`,
`test_model_answers_only_the_question_that_it_read`.

## Cost

Task rows have a new field, with a migration. An HTTP requester that reads questions only from the task must set `reply_to`
itself.
