# 41.4 A group stalls after two restores to different federation versions

State: fixed

## Found by

The simulator, with seed 410005922 at `d19ebc0c`.

## Symptom

A home hub was restored to after a change of its group, and one of its two cosigners to before it. That cosigner never signed again, so the group's
agents stayed in `recovering`. The home hub raised `rounds_failing`.

## Cause

With an even number of cosigners, a restored home hub and `r` restored cosigners are a group restore ([4.6](4.6-old-federation-file.md)), unless the process
has fetched a later version of the group. Each hub decided that for itself. The cosigner had fetched one, so it reported nothing and waited for the home hub to
confirm its version. The home hub had not, so it waited for the report.

## Fix

A waiting cosigner reports once the home hub and `r` cosigners are restored, whatever it has fetched. The home hub still decides how many reports are a group restore.

## Tests

`group_signs_after_restores_of_its_home_hub_and_a_cosigner_to_different_versions` in `crates/sim/tests/scripted/former_cosigners.rs`.

## Cost

The case is now a group restore, as it is when neither hub fetches a version.
