# 60.3 A group that shrinks to two during a drain attaches no agent

State: fixed

## Found by

An independent model, with random drains.

## Symptom

A hub was drained, and a federation change then left its group with one cosigner. No login was answered until the drain ended.

## Cause

Only the home hub can serve a group of two, and a drained one did not fail back. `hub drain` checks the group's size only when it runs.

## Fix

A drain does not apply to a group of two.

## Tests

In `crates/sim/tests/scripted/identity/enrollments.rs`: `drained_home_hub_serves_a_group_that_has_shrunk_to_two`.

## Cost

None.
