# 35.6 The MCP server refuses an answer for an open task as `task_ended`

State: fixed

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

Each of a task's messages now has its `request_send_id`, so a `question_handle` names the task too. Without a handle the model may still mean the
first task, and an answer that reaches the wrong one is worse than `task_ended`.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_model_answers_the_question_of_the_next_task`. Its case with `reads_result=False` fails on 0.3.

## Cost

None.
