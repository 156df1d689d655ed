# 55.3 A returning home hub serves a notice that it signed while deposed

State: fixed

## Found by

The simulator, once the quorum log had shortened a failback.

## Symptom

For a few milliseconds after its failback, a home hub served a notice for a key whose emergency rotation the acting primary had witnessed.

## Cause

A home hub discards its notices when it is deposed, but signs new ones as a follower. Its view started before it had caught up on the key logs.

## Fix

From a failback until it has caught up on an agent, it serves no notice for that agent.

## Tests

`returning_home_hub_withholds_a_notice_that_it_signed_while_deposed` in `crates/hub/src/witness/tests/views.rs`.
