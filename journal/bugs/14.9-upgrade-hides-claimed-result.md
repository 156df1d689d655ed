# 14.9 The upgrade from 0.1 hides a claimed result

State: fixed

## Found by

An independent model that tested the send identity.

## Symptom

A result that was claimed and unacknowledged, or a dead letter, was missing from its ended task.

## Cause

A task of format 1 has no `last_message`, and only an update that had had no effect set it.

## Fix

The migration makes the update that ended a task its `last_message`.

## Tests

`only_the_update_that_ended_a_task_becomes_its_result` in `crates/node/src/messaging/tasks/migrations.rs`.

## Cost

None.
