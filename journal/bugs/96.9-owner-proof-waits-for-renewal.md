# 96.9 A drained hub withholds a notice for hours after its group's restore

State: fixed

## Found by

The simulator, with seed 3000096613090. It is the remainder of [83.1](83.1-cold-start-under-acting-primary.md).

## Symptom

A drained hub reported its group's restore while its agents were attached at an acting primary. They became `unverifiable`, and a first message to them stayed pending.

## Cause

`NeedOwnerProof` made the next enrollment carry the proof, but that followed only once the agent's notice was overdue.

## Fix

The first such verdict queues another enrollment.

## Tests

In `crates/sim/tests/scripted/identity/enrollments.rs`: `enrollment_that_needs_an_owner_proof_is_repeated_at_once`.
