# 34.9 The upgrade from 0.2 stops all groups while one of six hubs is down

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

No agent attached after the other five were upgraded. Removing the absent hub then needed `--abandon-agents` and
`--skip-group-checks`. The runbook said only of 0.1 that each group needs all its members.

## Cause

The releases refuse each other, so a rolling upgrade restarts each whole group. That is the cold start of
[7.11](7.11-groups-wait-for-absent-hubs.md).

## Fix

None exists while the releases refuse each other. In history A, five hubs are upgraded with their disks of time T. In B, three of them
sign a rotation with the sixth after T, while the other two are cut off, and are rolled back to T before the upgrade. The five
upgraded hubs have equal disks and no current peer in both, and in B only the absent hub has the rotation.

A [scheduled upgrade](../scheduled-upgrade.md) from 0.3 tells the two apart, since its process has supervised the old one, and so does not wait.
It does not rely on the status of 0.1 or 0.2, which lack the checks for a restored group.

## Tests

Expected to fail: `test_upgrade_from_0_2_completes_while_one_of_six_hubs_is_down` in `tests/regressions/test_runbook_faults.py`.
It needs a build of the earlier release. `tests/regressions/test_scheduled_upgrade.py` covers 0.3.

## Remaining

After an upgrade from 0.1 or 0.2, or an unscheduled one from 0.3, no agent of a group attaches until all its members have run the new release.
