# 12.7 No hub reports a node's restore during a failover

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

No hub raised `restored` for a node that recovered while its home hub was away.

## Cause

Only the home hub raised it.

## Fix

An acting primary raises it too, and names the home hub. The node's `/readyz` in that state is
[10.19](10.19-ready-while-awaiting-notice.md).

## Tests

In `tests/regressions/test_monitoring.py`: `test_acting_primary_raises_the_alert_for_a_restored_node`.

## Cost

None.
