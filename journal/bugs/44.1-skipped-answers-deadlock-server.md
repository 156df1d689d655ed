# 44.1 Settling skipped answers can deadlock the Rust server

State: fixed

## Found by

An independent model that read the fix of [11.1](11.1-redelivered-task-gets-stale-answer.md).

## Symptom

It was not reproduced. Input for a redelivered, detached handle that waits in `receive_update` could block the dispatcher and the reader for ever.

## Cause

`settle_skipped_answers` held the router's lock while its predicate locked `questions`. A read takes the two in the opposite order.

## Fix

The predicate uses copies of the two sets, which are made before the router is locked.

## Tests

The tests of 11.1 cover the predicate. No test forces the interleaving, so none fails without this fix.

## Cost

Two sets of ids are copied for each input of such a task.
