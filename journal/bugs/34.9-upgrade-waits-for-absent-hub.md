# 34.9 The upgrade from 0.2 stops all groups while one of six hubs is down

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

No agent attached after the other five were upgraded. Removing the absent hub then needed `--abandon-agents` and
`--skip-group-checks`. The runbook says only of 0.1 that each group needs all its members.

## Cause

The releases refuse each other, so a rolling upgrade restarts each whole group. That is the cold start of
[7.11](7.11-groups-wait-for-absent-hubs.md).

## Fix

None was attempted. Step 1 of the runbook could require all hubs for 0.2 too.

## Tests

Expected to fail: `test_upgrade_from_0_2_completes_while_one_of_six_hubs_is_down` in `tests/regressions/test_runbook_faults.py`.
It needs a build of the earlier release.

## Remaining

After the upgrade from 0.2, no agent of a group attaches until all its members have run the new release.
