# 35.2 After a restore, a task shows the result of an earlier task with its key

State: partly fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A task completed, the node was backed up, and a second task used the expired key. After a restore, MCP's `get_task` and
`resume_task` returned the first task's result for the second. The second task's own handle raised `task_ended`, or the first
task's `deadline_exceeded`, instead of `restored`.

## Cause

The fix of 26.3 covers only messages. `GET /tasks/{id}` takes no `request_send_id`, and shows an ended task whose key was free at
the restore. The MCP server does not compare the response with the request that it sent.

## Fix

MCP's `get_task` fails as `not_found` if the node's task has another request and an earlier deadline than the one that this run knows.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_restore_gives_a_task_no_result_of_an_earlier_one`. Its case `http` is expected to fail.

## Cost

None.

## Remaining

If a node is restored to a backup that holds an earlier task with the same idempotency key, a query by the task's id returns that
task's state and result, through HTTP, `resume_task` or a later run of the MCP server. The response's `request_send_id` shows it.
Both parts of the fix of 26.3 would apply to tasks. There was no time to attempt that.
