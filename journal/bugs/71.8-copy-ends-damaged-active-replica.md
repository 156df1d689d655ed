# 71.8 A standby's copy ends an active replica that has a damaged row

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

The active replica has a flipped bit in rows that it does not read. A standby restarts, and the active replica exits with `the store is corrupt`, again after each start.
Nobody takes over, although the standby had an intact store a moment before. Stopping the standby ends the loop.

## Cause

A restarted standby leaves the set, sets its store aside, and has the active replica read every row. A damaged payload is instead copied as an empty one, and so replaces the intact one.

## Fix

The damaged row ends only the copy. The active replica logs the error and goes on, and the standby stays `joining`, which its metric shows.
A standby that could catch up from the commits that it lacks would also keep its intact rows; that is not built.

## Tests

`copy_of_a_damaged_row_does_not_end_the_active_replica` in `crates/cli/tests/cli/replicas.rs`.
