# 10.8 The former owner's death fails a transferred task

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After `POST /tasks/{id}/owner`, the former owner's lease failed the task, or gave its request to a third consumer.

## Cause

The request's claim stayed with the former owner.

## Fix

The transfer acknowledges a request that a former owner may have seen. Moving the claim instead would offer the request to the new owner, whose handler could then run a second time.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `transferred_task_survives_its_former_owner`.

## Cost

Such a transfer needs an attached agent, and the request is not redelivered if the new owner dies. An input that the former owner holds without `redeliver` still fails the task at its death, since that input may be lost. That is the rule for any dead consumer's claim, so a former owner must settle its input.
