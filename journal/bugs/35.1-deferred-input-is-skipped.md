# 35.1 A task completes with a gap in its input

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A requester answered a question and sent 100 inputs, and the worker died. The next attempt asked again, read the first 64 inputs
and the later ones, and completed the task. Neither handle got an error. Since the fix of 30.8, a second answer to one question
has the same effect without a fault or `redeliver`.

## Cause

A worker's handle defers at most 64 inputs while it awaits an answer, and skips the further ones. Skipped input fails the task
only beyond 4,096 messages. All three libraries have that code.

## Fix

All such input is deferred. Beyond 64 messages it counts toward the limit of kept claims, as the skipped input did.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_handler_gets_all_input_that_precedes_its_answer`.
In `clients/conformance/test_task_updates.py`: `test_handler_gets_all_deferred_input`.

## Cost

A handle keeps up to 64 MiB more in memory.
