# 21.8 A redelivered attempt takes the correction of an earlier answer as its own answer

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

The requester answered a dead attempt and sent a correction. The next attempt skipped the answer, and read the correction as the
answer to another question.

## Cause

Since 16.1 only the first input after a question names it, and a worker skips only such input. The node also bound a later input
to a question that the handle had not read.

## Fix

In all three libraries, input that follows a skipped answer waits while the attempt awaits an answer. The handler gets it when it
reads with no open question. Skipping it was rejected, since that is bug 16.1. A handle that has read questions, and the MCP
server, mark other input with `is_follow_up`, which the node binds to no question.

The dead attempt may have acknowledged the answer. So the node records that it offered one, the redelivered request has
`has_earlier_answer`, and the next attempt starts as if it had skipped that answer.

## Tests

In `clients/conformance/test_task_updates.py`: `test_redelivered_task_does_not_take_a_correction_as_its_answer`. In
`tests/regressions/test_task_attempts.py`: `test_correction_of_a_read_answer_is_no_answer_for_the_next_attempt`.

## Cost

Such input is read after the attempt's own answers. Skipping it beyond 64 messages was bug 35.1. One row per answered task of a worker with `redeliver`.
