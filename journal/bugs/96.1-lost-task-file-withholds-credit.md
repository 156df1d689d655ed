# 96.1 A lost task's file blocks its restored sender's later mail

State: fixed

## Found by

The simulator, with seed 9000096000047 at `8b39fbbc`. No release has files.

## Symptom

A sender was restored to before a task whose file the recipient had not fetched. The recipient's queue then became full. It drained, but the hub delivered none of that sender's later mail.

## Cause

A task's message awaited its file before the check of its key, so that check stayed pending for ever. A queue with a pending check counts as draining, and keeps its credit withheld.
The scan that strands the messages of a revoked key waits for that credit, since the hub may hold their new copies.

## Fix

A message under a revoked key no longer awaits its file, and is stranded like any other.

## Tests

In `crates/sim/tests/scripted/messaging/files.rs`: `lost_files_of_tasks_do_not_withhold_their_senders_credit`.
