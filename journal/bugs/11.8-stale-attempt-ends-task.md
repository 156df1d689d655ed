# 11.8 A worker that lost its task to a redelivery can end it

State: partly fixed

## Found by

An independent model that tested the client libraries.

## Symptom

A worker that was paused beyond its lease failed the task on which its successor worked.

## Cause

An update did not say which attempt made it.

## Fix

An update carries `attempt`, which the libraries set. The node records each attempt's consumer, and answers with `task_ended` once another consumer has claimed the request.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `worker_that_has_lost_its_task_to_a_redelivery_cannot_end_it`.
`test_former_worker_cannot_end_a_redelivered_task` in `tests/regressions/test_task_limits.py` is an expected failure without `attempt`.

## Cost

One optional field, and one row per redelivered task.

## Failed attempts and wrong guesses

The first version refused every earlier attempt. A lone worker that gets its own request again skips it, so its task would have stayed open.

## Remaining

An HTTP worker that omits `attempt`, as all that were written for 0.2 do, can still end a task that it has lost to a redelivery. Nothing else in its update identifies it.
