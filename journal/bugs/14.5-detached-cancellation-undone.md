# 14.5 A restore undoes a cancellation that was made without a hub connection

State: fixed

## Found by

An independent model that tested the send identity.

## Symptom

`canceled` became `delivered`, although the node had attached between the cancellation and the restore.

## Cause

Only an attached agent logged a failure.

## Fix

The marker is stored as unconfirmed, and is reported after each attach until a hub confirms it. A cancellation that a
restore erases before any attach has left no trace.

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `cancellation_of_a_detached_agent_is_logged_at_its_next_attach`.

## Cost

One more row for each logged failure until its confirmation, and one scan for each attach.
