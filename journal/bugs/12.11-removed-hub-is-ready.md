# 12.11 A removed hub reports that it is ready

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

`/readyz` returned 200 with the text "removed from the federation".

## Cause

Readiness ignored the removal.

## Fix

It returns 503. `hub status --wait` still ends at a removed hub.

## Tests

In `tests/regressions/test_monitoring.py`: `test_removed_hub_is_not_ready`.

## Cost

None.
