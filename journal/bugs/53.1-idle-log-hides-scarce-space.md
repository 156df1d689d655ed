# 53.1 Garbage keeps a small disk more than half full

State: fixed

## Found by

A scripted test, after an unrelated change had shifted its random draws.

## Symptom

After an inbox on a disk of 2 MiB had drained, only 628 of 1,432 KB were available again. One of 24 seeds showed it.

## Cause

A store merges for small gains once its segments and their next merge take half of its space. That left out the two log files, which keep up to 512 KiB while idle.

## Fix

The rule counts those 512 KiB.

## Tests

The three `*_after_an_outage_*` tests in `crates/sim/tests/scripted/messaging/limited_disks.rs` run 24 seeds instead of 2.
