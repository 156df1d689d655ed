# 30.8 A resumed requester answers a question again, and the worker takes that for its next question

State: open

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

None was attempted. In the worker's handle, defer input whose `reply_to` names an answered question while a later question awaits
its answer. Or let the node finish or mark an unclaimed question when it is answered.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail: `test_resumed_requester_does_not_answer_a_question_twice`.

## Cost

None.

## Remaining

If a question is answered without being received, a resumed handle answers it again, and the worker takes that for its next question.
