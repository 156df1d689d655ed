# 48.1 The lab starts every process as a restored one

State: fixed

## Found by

An independent model that read the logs of a run on 40 machines.

## Symptom

In runs that restore one hub, almost every hub logged "a majority of the group was restored" and raised `cold_start`.
Runs on one host did the same, without any fault. The report did not show it.

## Cause

The lab created each new store with `restore --empty`, which sets the restore mark. To the product, every group had
then been restored as a whole before time 0, so its reaction was right. All earlier lab runs therefore began with a
`restore_number` above 0, and none began as a new federation does. The checker accepted any `cold_start`.

## Fix

A new process gets its store from `init`. Only a wiped one uses `restore --empty`. The checker counts a `cold_start`
as a false alert unless a member of the group was stopped, paused or cut off before.

## Tests

`run_without_faults_raises_no_alert` in `crates/lab/tests/lab/command.rs`.

## Cost

Histories of earlier releases now have false alerts when they are checked again.
