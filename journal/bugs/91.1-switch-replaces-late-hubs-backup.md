# 91.1 A view change during a scheduled upgrade stops a late hub's group

State: fixed

## Found by

One failure of `test_node_of_a_late_hub_fails_over_and_keeps_its_session_log` in CI. It passed 48 of 48 runs on a loaded machine, and failed 12 of 48 once the backup switched up to 0.1 s before the others.

## Symptom

The group of a hub that missed the switch served no node until that hub had upgraded. Nothing was lost.

## Cause

Hubs stopped up to 200 ms apart, and a late primary replaces a stopped backup within milliseconds. The group then needs the new backup's log, which was refused in three ways:

1. The supervisor had read the view from the status, and the view changed during the graceful stop.
2. The new backup had installed the log, but stopped before it accepted the view that another member had accepted.
3. It stopped while it copied the log in the background.

## Fix

The supervisor passes on only the first view that the process knew, and the store's own tag says which log it installed last. It waits up to 20 s for a copy, and then
suspends the hub for 2 s before it kills it, so that hubs with similar clocks all stop before any link closes.

## Tests

`test_new_backup_of_a_late_hub_completes_its_copy_before_it_switches` in `tests/regressions/test_scheduled_upgrade.py`, and `live_backup_keeps_the_log_of_a_view_that_it_has_not_accepted` in `crates/hub/src/views/migrations.rs`.

## Remaining

With clocks over 2 s apart, a copy can begin between a hub's last status and its suspension, or run between two statuses without its view being announced. A copy can also outlast the 20 s. The group then waits for the late hub.
