# 10.2 A mailbox's receipts overtake results and cancellations

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After a node's clean stop, canceled tasks were `failed: task_ended` at the worker, and completed ones failed at the requester.

## Cause

That of [3.13](3.13-receipt-overtakes-result.md), in both directions and for any size.

## Fix

The same. It does not depend on any hop's order.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `failure_receipt_that_overtakes_the_cancellation_does_not_fail_the_task`.

## Cost

None beyond that of 3.13.
