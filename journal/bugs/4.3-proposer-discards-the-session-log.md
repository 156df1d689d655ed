# 4.3 Crashes with intact disks lose the session log

State: fixed

## Found by

An independent model's audit of crashes under load.

## Symptom

After crashes of a primary, its backup and a node, the node's agents rotated and all their waiting mail failed.

## Cause

A view started with an empty log when a source was slow and the nodes were connected, or after `recovery_timeout`. A node that crashed before
it had reported again then had no entry. A hub that crashed while its counter was overdue also discarded its log.

## Fix

- With 4.2, a restarted primary's log suffices, and no crash marks a disk.
- A view that still lacks a source is installed at once, and its log names the missing view. Only logins that need an entry wait. The
  primary adopts the entries when a hub of that view returns, and follows a chain of missing views from the newest.
- A hub keeps the entries that a copy removes, since it cannot know whether a log that it has not seen depends on its own.

## Tests

In `crates/sim/tests/scripted/rollbacks.rs`: `restarted_primary_keeps_the_log_while_its_backup_is_away`,
`crash_while_the_counter_is_overdue_causes_no_recovery`, `restarted_node_waits_for_the_log_that_a_view_started_without` and
`entry_survives_two_views_that_start_without_a_log`. The simulator and the lab no longer accept an absence or a crash as the cause of a lost entry.

## Cost

A restarted node without an entry waits without a bound, until the former primary returns or leaves the group. The primary's health names the
hubs. In return, it no longer blocks the group's running nodes for `recovery_timeout`. Three new tables.

## Failed attempts and wrong guesses

Two designs were dropped on paper. A union of the hubs' logs can revive an obsolete entry. A returning hub that only overlays the
current log on its own loses its entries when two consecutive views start without a log.

## Replaced tests

`restarted_node_waits_for_the_absent_backup_instead_of_recovering` asserted a wait that is now unnecessary.
`restarted_node_waits_for_the_absent_primary_instead_of_recovering` has the same assertions with the other hub absent.

The audit's `restore_behind_stale_cosigners` restores a node and its hub, and required an attach while two cosigners were cut off. If one of them was
the backup, that attach discarded the only copy of the log. The partition now also ends once the agent's lookup verifies and the home hub reports that it
waits for the log of those hubs alone, and the agent must then attach. Any other delay still fails the run.
