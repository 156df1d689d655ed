# 75.1 Backlogged cosigners report a restored hub as a clone

State: fixed

## Found by

The first run of `fleet/platform.toml` on separate machines.

## Symptom

A hub raised `hub_clone` 30 s after its restore, and named its own former process.

## Cause

Two saturated cosigners were still handling the dead process's frames beside the new one's. We infer that from their other log lines. Three intervals of 2 s sufficed for a report.

## Fix

A backlogged cosigner needs 150 intervals. A probe that the other process must answer would be exact, but a thief of the key could ignore it.

## Tests

`backlogged_cosigner_takes_longer_to_report_a_duplicate` in `crates/sim/tests/scripted/health.rs`.
