# 55.1 A new group counts as restored if its cosigners ever were

State: open

## Found by

The simulator's quorum seeds, with seven or eight hubs. Release 0.3 has it too.

## Symptom

A hub is added, or a cosigner replaced. If `t` cosigners of the resulting group count as restored, its home hub raises `cold_start` for a group restore, and
withholds each agent until its node has proved its key. A cosigner that joins the group counts as restored if its disk was restored at any earlier time.

## Cause

A restored federation file may lack a group in which the hub has signed. So the hub counts as restored in every group in which it has not caught up since
(`witness/restored_groups.rs`), which includes those that it joins years later.

## Fix

None yet. A group version that was issued over `max_clock_skew` after the restore was detected cannot have been lost, so the hub could store that time.

## Tests

`cosigner_that_was_restored_long_before_it_joined_does_not_count_as_restored` in `crates/sim/tests/scripted/former_cosigners.rs` is an expected failure.
The checker has no exemption for it.
