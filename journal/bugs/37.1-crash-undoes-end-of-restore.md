# 37.1 A crash just after a recovery leaves an agent marked as restored

State: fixed

## Found by

Simulator seed 1463, at `85669b79`.

## Symptom

A restored agent recovered and attached. Its node was killed 0.6 s later, and most of its group was then restored. The agent raised a second,
false `restored` alert, rotated again, and waited for `--lost-rotations`.

## Cause

An attach deletes the agent's restore mark. No output waited for that write, so it stayed unsynced for up to a second.

## Fix

An attach requests a sync. A crash before that sync ends is equivalent to one before the attach, after which the agent rightly counts as restored.

## Tests

`crash_after_a_recovery_causes_no_second_one_at_a_group_restore` in `crates/sim/tests/scripted/identity/restores.rs`.

## Cost

At most one sync for each step in which agents attach.
