# 30.4 An MCP server's stop returns a read message to the inbox as new

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A client cancelled a finished `read_inbox` within 2 s and kept its result. The model set the task to `working`, and the server
stopped. The next run got the request again, without `redelivered`. A plain message returns in the same way.

## Cause

The fix of 21.1 treats such a message as possibly seen, but `close` releases it as unseen. `update_task` takes no handle, and
skips these messages when it acknowledges its task's.

## Fix

None was attempted. At a stop, reject such a message or return it with its attempt counted. A worker's `update_task` proves that
it saw the request, and should acknowledge it.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail:
`test_next_run_does_not_repeat_a_request_that_the_model_has_started`, `test_next_run_does_not_return_a_read_message_as_new`.

## Cost

None.

## Remaining

If a client cancels a finished `read_inbox` within 2 s and the server then stops, the next run gets its messages as new.
