# 35.4 An answered question in the MCP inbox takes the next answer

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A model read two questions with `get_task`, and had answered the first. A `read_inbox` whose limit excluded the second then
returned the first. The next `update_task` succeeded, but the worker's handler did not get it, and the task kept waiting.

## Cause

`record_question` in `mcp/inbox.rs` records any question as the last one read, even one that this run has answered. Since the fix
of 30.8, a library's worker defers a second answer.

## Fix

The server remembers the questions that it has answered, and does not record them as read again.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_answered_question_in_the_inbox_does_not_take_the_next_answer`.

## Cost

Up to 4,096 more records in memory.
