# 72.5 After a restart, two files that wait for space block each other

State: fixed

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

Two tasks' requests had files, of which one fitted the quota at a time. After a restart of the worker's node, neither was offered.

## Cause

A start queued the waiting files by digest. The later one took the space, and its message waited for the earlier one.

## Fix

A start queues them in the order of their messages' arrival.

## Tests

In `crates/sim/tests/scripted/messaging/files.rs`: `waiting_files_keep_their_order_across_a_restart`.
