# 34.8 A stopped hub without running nodes blocks the removal of its cosigners

State: fixed

## Found by

An independent model that tested the runbooks under faults.

## Symptom

With one of seven hubs down, `publish` refused the removal of another. It said to start the hub that was being removed, which was
running, or to pass the unsafe `--skip-group-checks`.

## Cause

A group is settled only with a view of its current version (`hub/src/federation.rs:173`). No cosigner proposes one unless a node
has reached it (`can_take_over` in `hub/src/views/roles.rs`).

## Fix

A cosigner also takes over without nodes if the group's view is obsolete and the home hub is unresponsive.

## Tests

`test_hub_is_removable_while_another_is_down` in `tests/regressions/test_hub_removal.py`.

## Cost

A change of an absent hub's group causes a failover, and a failback when that hub returns.
Its mail then waits at the acting primary, as in any failover. If that hub dies while the sender is offline, the mail waits for one of them.
