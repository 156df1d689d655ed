# 35.6 The MCP server refuses an answer for an open task as `task_ended`

State: partly fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

Another process opened two tasks with one key, an hour apart. The model answered the first task's question and read its result.
Its answer to the second task's question failed as `task_ended`, although it passed `question_handle`.

## Cause

Since the fix of 20.1, an update records its task's `request_send_id`. `record_message` in `mcp/requests.rs` replaces that only
for a request, which a requester never reads.

## Fix

A requester's server forgets the request of a task once the model has read that task's end, and then a message with its id and a later deadline.
The first version did not require the end, and caused bug 42.3.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_model_answers_the_question_of_the_next_task`.

## Cost

None.

## Remaining

If a model has not read the end of a task, its answer in another process's next task with that idempotency key fails as `task_ended` unless it passes `request_send_id`.

The model may still mean the first task, and an answer that reaches the wrong one is worse. The test's case with `reads_result=False` is the expected failure.
