# 30.13 A paused worker takes the answer to another attempt's question as its own

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A worker was paused beyond its lease while it awaited its second answer. Another worker asked the first question again, and died.
The task returned to the first worker, whose result was `answer to first,answer to first`.

## Cause

The first worker skips the repeated request, so its first attempt continues. A handle compares `reply_to` with its own questions
only if its request had `redelivered`.

## Fix

The fix of 16.6: when the task returns from another worker, the library interrupts the first handler and starts a new attempt, which
skips foreign answers.

## Tests

In `tests/regressions/test_question_binding.py`: `test_resumed_worker_skips_the_answer_to_another_attempt`.

## Cost

None.
