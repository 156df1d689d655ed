# 30.4 An MCP server's stop returns a read message to the inbox as new

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A client cancelled a finished `read_inbox` within 2 s and kept its result. The model set the task to `working`, and the server
stopped. The next run got the request again, without `redelivered`. A plain message returns in the same way.

## Cause

The fix of 21.1 treats such a message as possibly seen, but `close` releases it as unseen. `update_task` takes no handle, and
skips these messages when it acknowledges its task's.

## Fix

A stop rejects the message, like any other that was read and not acknowledged. No settlement returns a message with its attempt
counted. An update of a task confirms that task's request, and so acknowledges it.

## Tests

In `tests/regressions/test_question_binding.py`:
`test_next_run_does_not_repeat_a_request_that_the_model_has_started`, `test_next_run_does_not_return_a_read_message_as_new`.

## Cost

If the client did discard the result and the server stops before the next read, the message is a dead letter, and a request's task
fails as `rejected`.
