# 55.2 A group stalls if its restored home hub catches up before two restored cosigners

State: fixed

## Found by

The simulator's quorum seeds. Release 0.3 has it too.

## Symptom

A home hub and two of its four cosigners were restored to before a change of the group. No round succeeded afterwards.

## Cause

The cosigners wait until the home hub has confirmed its federation version, for which it needs an answer from each ([41.4](41.4-restored-hubs-disagree-on-threshold.md)).
Only a completed pull counted as one, and a hub that has caught up pulls from no recovering cosigner.

## Fix

A cosigner's `ReportGroupRestore` counts as its answer.

## Tests

`group_signs_if_its_restored_home_hub_catches_up_before_two_restored_cosigners` in `crates/sim/tests/scripted/former_cosigners.rs`.
