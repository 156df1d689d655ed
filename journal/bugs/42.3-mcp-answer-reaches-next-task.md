# 42.3 A model's answer for an ended task reaches the next task with its key

State: fixed

## Found by

An independent model that tested the fixes of access lists, tasks and the MCP server.

## Symptom

A model had read a question of a task that then exceeded its deadline. Another process used the expired key again, and the model read
that task's progress. Its answer to the first question, with `question_handle`, reached the worker of the second task.

## Cause

Since the fix of 35.6, `record_message` in `mcp/requests.rs` forgets a task's request even if the model was not told of its end.

## Fix

The server forgets the request only after the model has read that end.

## Tests

`test_answer_for_an_ended_task_does_not_reach_the_next` in `tests/regressions/test_fix_interactions.py`.

## Cost

Bug 35.6 remains for a model that has not read the first task's end.
