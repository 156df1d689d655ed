# 3.13 A receipt overtakes a task's result

State: fixed

## Found by

An independent model that tested the node's HTTP API.

## Symptom

The worker had `completed`, and the requester `failed`.

## Cause

Receipts and messages travel in different lanes and queues. A failure receipt ended the task although the peer's last message was on its way.

## Fix

A failure's record and receipt have `follows_task_end` if an application had ended the task by then. The message's outcome stays, and the last message or the deadline decides the task.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `failure_receipt_that_overtakes_the_result_does_not_fail_the_task`.

## Cost

One byte in each sealed receipt and deduplication record.

## Replaced tests

`receipt_encoding_is_stable` expects one more byte, for `follows_task_end`. It still decodes the same receipts of 0.2.
