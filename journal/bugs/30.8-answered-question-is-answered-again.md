# 30.8 A resumed requester answers a question again, and the worker takes that for its next question

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

While its requester was down, a task's first question was answered with `task update`. The resumed handle yielded that question as
a new one, and the program answered it. The worker's result was `answer to first,answer to first`.

## Cause

An answer closes the question in the task, but its message stays unread in the inbox. The node accepts a second answer, and the
worker's library gives it to a handler that awaits another question. The handler cannot check `reply_to`, since `send_update` does
not return the question's id.

## Fix

A worker's handle remembers its answered questions. While it awaits an answer, it defers input whose `reply_to` names one of them,
and the input that follows, as after a skipped answer.

## Tests

In `tests/regressions/test_question_binding.py`: `test_resumed_requester_does_not_answer_a_question_twice`.
In `clients/conformance/test_task_updates.py`: `test_second_answer_to_a_question_does_not_answer_the_next`.

## Cost

The resumed handle still yields the answered question, and the handler gets the second answer as further input once it awaits none.
A worker without a library must compare `reply_to` itself.
