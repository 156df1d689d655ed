# 14.6 A release after a restore makes a dead letter

State: fixed

## Found by

An independent model that tested the send identity.

## Symptom

A message that was released before the backup failed as `outcome_unknown` at its next release.

## Cause

The check looked for the latest release among the imports, which cannot have a release from after the recovery.

## Fix

The latest imported marker decides.

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `message_can_be_released_again_after_a_restore`.

## Cost

None.
