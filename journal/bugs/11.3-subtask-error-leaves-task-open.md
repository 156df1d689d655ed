# 11.3 TypeScript swallows a handler's exception, and its task stays open

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

A handler that threw a subtask's `task_ended` left its own task open, and `onError` was not called.

## Cause

The server took any error with that code for the end of the handler's own task. Python omitted only the log entry.

## Fix

A handle records whether its own task has ended, and the server reads that.

## Tests

In `clients/conformance/test_task_updates.py`: `test_error_about_a_subtask_fails_the_task`.

## Cost

None.
