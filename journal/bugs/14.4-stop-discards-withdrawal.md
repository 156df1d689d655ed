# 14.4 A stop discards a withdrawal

State: fixed

## Found by

An independent model that tested the send identity.

## Symptom

A canceled message was processed if its sender stopped directly after the cancellation. The fix of 10.20 caused it.

## Cause

The withdrawal awaited its confirmation only in memory.

## Fix

A withdrawal is stored until a hub accepts it, and is transmitted after each attach. That also covers a detached agent
and a full window.

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `withdrawal_survives_a_restart_of_its_sender`.

## Cost

One row for each withdrawal, and one scan for each attach.
