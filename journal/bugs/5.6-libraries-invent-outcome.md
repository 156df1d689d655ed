# 5.6 The libraries report an ended task as `outcome_unknown` or `too_large`

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

A worker's `canceled`, and a completed or canceled task that was resumed, became `outcome_unknown` after 60 s. With
66,000 unread updates, `wait_for_result` raised `too_large`.

## Cause

A handle awaited the last message only through its inbox, and assumed a restore if that took 60 s.

## Fix

A waiting reader of an ended task queries the node, and reports its result or state. Iteration first waits for the
earlier updates that the node still has. `wait_for_result` waits for none, and ignores an overflow.

## Tests

In `clients/conformance/test_task_updates.py`: `test_canceled_task_is_reported_as_canceled`,
`test_resumed_task_that_was_canceled_is_not_failed`, `test_result_follows_more_unread_updates_than_the_buffer_holds`.

## Cost

One query a second for each reader whose task has ended and whose messages are late.
