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

A query, a transcript's read and a change of owner take `request_send_id`, and fail as `not_found` for a task that the node lacks. Each handle of the
libraries passes it, and then raises `restored`. MCP's `get_task` compares the deadline with that of the task that this run knows.

## Tests

In `tests/regressions/test_task_identity.py`: `test_handle_reports_the_restore_of_an_earlier_task_with_its_key` (Python only), and
`test_restore_gives_a_task_no_result_of_an_earlier_one`, whose case `http` is expected to fail.

## Cost

None.

## Remaining

If a node is restored to a backup that holds an earlier task with the same idempotency key, a query without `request_send_id` returns that
task's state and result, through HTTP, `resume_task` or a later run of the MCP server. The response's `request_send_id` shows it.

The node's query needs the filter of 26.3, but a task does not record whether its request had a key. Without that, the filter would
also hide the valid results of tasks without one.
