# 72.6 A canceled task's file is still transferred, and blocks later messages

State: fixed

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

A requester canceled a task whose request had 60 MiB, on a link of 1 MB/s. The transfer continued, and its next task waited behind it.

## Cause

A cancellation takes effect with its request's claim, and that awaited the file.

## Fix

A request whose file is incomplete fails as `task_ended` once a consumer could take it and its cancellation has arrived.

## Tests

In `crates/sim/tests/scripted/messaging/files.rs`: `canceled_task_ends_the_transfer_of_its_request`.
