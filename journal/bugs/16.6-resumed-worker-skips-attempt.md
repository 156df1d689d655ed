# 16.6 A task hangs if it returns to a paused worker after another worker's attempt

State: fixed

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

Worker A paused while it awaited an answer. B ran attempt 2, read the answer and died. A claimed attempt 3, but started no handler.

## Cause

A library skips a message that it has seen, whatever its attempt. The node's `check_attempt` assumes that the earlier attempt can continue.

## Fix

The node records runs of consecutive attempts by one consumer, and refuses the updates of all but the last run. A task's messages carry
`restart_count`, the number of the consumer's earlier runs. It is part of their key, so a library takes the request as new, interrupts
the earlier handler and starts another. A settlement with an earlier count is `not_claimed`, so the former handler ends no new claim.
The same interruption separates the handlers of two tasks with one id.

## Tests

`tests/regressions/test_task_attempts.py`. In `clients/conformance/test_task_updates.py`:
`test_resumed_worker_starts_the_attempt_that_follows_another_worker`, `test_former_attempt_does_not_settle_the_input_of_the_next`.

## Cost

One lookup per offer and settlement of a worker's message. An HTTP worker with `redeliver` must add `restart_count` to its keys to get the restart.
