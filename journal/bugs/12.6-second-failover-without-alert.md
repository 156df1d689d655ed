# 12.6 A second failover raises no alert

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

A hub that served two absent hubs never raised `failover` for the second.

## Cause

Alert times were kept per kind.

## Fix

They are kept per kind and absent hub. The finding names every served group, also beside a missing session log.

## Tests

In `tests/regressions/test_monitoring.py`: `test_each_absent_hub_has_its_own_failover_alert`.

## Cost

None.
