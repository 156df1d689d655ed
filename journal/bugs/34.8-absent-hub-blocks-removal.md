# 34.8 A stopped hub without running nodes blocks the removal of its cosigners

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

With one of seven hubs down, `publish` refused the removal of another. It said to start the hub that was being removed, which was
running, or to pass the unsafe `--skip-group-checks`.

## Cause

A group is settled only with a view of its current version (`hub/src/federation.rs:173`). No cosigner proposes one unless a node
has reached it (`can_take_over` in `hub/src/views/roles.rs`).

## Fix

None was attempted. An obsolete view could permit a takeover. The error could at least name the absent hub.

## Tests

Expected to fail: `test_hub_is_removable_while_another_is_down` in `tests/regressions/test_hub_removal.py`.

## Remaining

While a hub is down and none of its nodes runs, `publish` does not remove any of its cosigners, and names the wrong hub to start.
