# 10.7 An agent that was created during a failover can neither move nor rotate

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

Moves and emergency rotations timed out, although five cosigners ran.

## Cause

Only the home hub added agents, so no cosigner could permit the next event.

## Fix

An acting primary adds agents too. They are `awaiting_notice`. Members accept that only below a quarter of `group_bytes`, so that a dishonest primary
cannot use up the home hub's quota.

## Tests

`crates/sim/tests/scripted/identity/failover_creations.rs`.

## Cost

A dishonest primary can fill a replica up to half of `group_bytes`. A group above a quarter creates no agents during a failover, as before.

## Replaced tests

`creation_and_routine_rotation_wait_for_the_home_hub` expects `awaiting_notice` instead of `attaching`.
