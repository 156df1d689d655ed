# 10.18 `no_consumer` after 1 s instead of 10

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

A task failed before its consumer had had 10 s to start.

## Cause

The timer belonged to the queue, and an earlier request had started it.

## Fix

A request fails only 10 s after its own arrival.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `each_request_for_an_unused_queue_gets_the_whole_timeout`.

## Cost

None.
