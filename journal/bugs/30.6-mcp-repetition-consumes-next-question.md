# 30.6 A repeated `update_task` marks the next question as answered

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

The model repeated an update with its `idempotency_key`, as the error of 21.6 asks, after it had read the next question. Its
answer to that question then had no `reply_to`, and the task kept showing the question.

## Cause

The server chooses `reply_to` anew for a repetition and records that question as answered, although the node sent nothing.

## Fix

The server remembers the question and the messages of each update's first call, by its task, key and content. A repetition uses
those. A call that was certainly not applied leaves no record.

For an update of an earlier run, the node's response has `is_question_unanswered`, and the server then neither marks nor acknowledges
the question. A flag for any repetition would not do, since the library repeats a first call whose response was lost.

## Tests

In `tests/regressions/test_question_binding.py`: `test_repeated_update_leaves_the_next_question_to_be_answered`.

## Cost

The server keeps up to 4,096 records, in memory. One optional field in a response.
