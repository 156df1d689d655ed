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

Until a second consumer has settled the request, `failed` or `rejected` without `attempt` gets `task_ended` too. If that consumer then
acknowledges the request of the open task, the failure was its own, and the acknowledgement counts as a rejection.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `worker_that_has_lost_its_task_to_a_redelivery_cannot_end_it`,
`failure_without_attempt_ends_a_redelivered_task_only_at_its_settlement`.
`test_former_worker_cannot_end_a_redelivered_task` in `tests/regressions/test_task_limits.py`, whose completion without `attempt` is the expected failure.

## Cost

One optional field, and two rows per redelivered task. If a second worker without `attempt` fails its task, the requester sees the reason `rejected` and no payload.

## Failed attempts and wrong guesses

The first version refused every earlier attempt. A lone worker that gets its own request again skips it, so its task would have stayed open.

## Remaining

A former worker that omits `attempt` can still complete or update a redelivered task, and fail it if its successor acknowledges the
request before its end. The node gets the same calls if the former worker is dead and its successor sends that update. Refusing them
would leave no worker of 0.2 able to finish a redelivered task.
