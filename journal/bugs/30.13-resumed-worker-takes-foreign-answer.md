# 30.13 A paused worker takes the answer to another attempt's question as its own

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A worker was paused beyond its lease while it awaited its second answer. Another worker asked the first question again, and died.
The task returned to the first worker, whose result was `answer to first,answer to first`.

## Cause

The first worker skips the repeated request, so its first attempt continues. A handle compares `reply_to` with its own questions
only if its request had `redelivered`.

## Fix

None was attempted. With `redeliver`, skip foreign answers in every attempt. Starting a new attempt when the request returns with
a higher `attempt` fixes 16.6 too.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail: `test_resumed_worker_skips_the_answer_to_another_attempt`.

## Cost

None.

## Remaining

If a task returns to a paused worker after another one asked a question and died, the first takes that question's answer as its own.
