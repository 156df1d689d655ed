# 60.4 A waiting rotation hides the need for `--lost-rotations`

State: fixed

## Found by

An independent model, with random drains.

## Symptom

A node and its group were restored during a drain, and a routine rotation was pending. The agent's `wait_reason` told the operator to wait for the home hub, which does not help.

## Cause

That reason took precedence over a missing owner proof.

## Fix

A missing owner proof takes precedence.

## Tests

In `crates/sim/tests/scripted/identity/enrollments.rs`: `restored_owner_repeats_its_lost_rotations`.

## Cost

None.
