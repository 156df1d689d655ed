# 30.6 A repeated `update_task` marks the next question as answered

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

The model repeated an update with its `idempotency_key`, as the error of 21.6 asks, after it had read the next question. Its
answer to that question then had no `reply_to`, and the task kept showing the question.

## Cause

The server chooses `reply_to` anew for a repetition and records that question as answered, although the node sent nothing.

## Fix

None was attempted. Remember each key's `reply_to` from its first call, and use it for repetitions.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail: `test_repeated_update_leaves_the_next_question_to_be_answered`.

## Cost

None.

## Remaining

If an MCP update is repeated after the next question was read, the answer to that question leaves it open.
