# 30.10 An answer goes to an obsolete question, and the task keeps showing the open one

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A consumer had received an `auth_required` update, which the worker resolved itself by setting `working`. A later question was
read from the task and answered without `reply_to`, as 0.2 documented. The answer named the `auth_required` update, and the
question stayed open. Release 0.2 closes it.

## Cause

Any state supersedes a question, `working` too, and a superseded question that a consumer has received takes precedence over the
open one for as long as the task lasts.

## Fix

None was attempted. Drop the superseded questions once the attempt that asked them sets `working`, or once `GET` has returned a
later question.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail: `test_answer_closes_the_question_of_the_task`.

## Cost

None.

## Remaining

An answer without `reply_to` leaves the task's question open if a consumer received an earlier question that needed no answer.
