# 16.6 A task hangs if it returns to a paused worker after another worker's attempt

State: open

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

Worker A paused while it awaited an answer. B ran attempt 2, read the answer and died. A claimed attempt 3, but started no handler.

## Cause

A library skips a message that it has seen, whatever its attempt. The node's `check_attempt` assumes that the earlier attempt can continue.

## Fix

None was attempted. The node must tell a consumer that another one's attempt came between, and each library must then interrupt
the earlier handler without settling the request, and start a new one.

## Tests

`tests/regressions/test_task_attempts.py`, which is expected to fail.

## Cost

None.

## Remaining

With `redeliver`, a task hangs until its deadline if a worker pauses beyond its lease, a second worker reads the awaited answer and
dies, and the first worker then gets the task again.
