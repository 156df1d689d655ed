# 12.5 After a restore, new tasks fail as `no_consumer`

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

After a restore or an upgrade from 0.1, tasks failed for a queue that the agent had read before.

## Cause

A missing row counted as proof that the queue was never read.

## Fix

`no_consumer` applies neither to a restored store nor to an agent that has recovered. The migration from format 1 marks both queues as read.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `restored_node_takes_no_queue_as_unused`. The migration has no test.

## Cost

There, a task for the wrong queue waits until its deadline.

## Failed attempts and wrong guesses

The first migration found the agents by their state versions, which an agent without mail lacks. It now reads their logs.
