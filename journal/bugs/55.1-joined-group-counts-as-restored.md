# 55.1 A new group counts as restored if its cosigners ever were

State: fixed

## Found by

The simulator's quorum seeds, with seven or eight hubs. Release 0.3 has it too.

## Symptom

A hub is added, or a cosigner replaced. If `t` cosigners of the resulting group count as restored, its home hub raises `cold_start` for a group restore, and
withholds each agent until its node has proved its key. A cosigner that joins the group counts as restored if its disk was restored at any earlier time.

## Cause

A restored federation file may lack a group in which the hub has signed. So the hub counts as restored in every group in which it has not caught up since
(`witness/restored_groups.rs`), which includes those that it joins years later.

## Fix

The hub stores when it first caught up in its own group after the restore. If a version that was issued over `max_clock_skew` later adds it to a group, it has lost nothing there.
That does not apply to a group that has listed it before, since a hub that is added again depends on its former cosigners' replicas ([34.1](34.1-returning-hub-signs-revoked-key.md)).

An earlier version cannot be told from one that the restore has erased, so the hub still counts as restored under it. The simulator's seeds with this symptom are of that kind ([96.4](96.4-recently-restored-cosigner-joins.md)).

## Tests

In `crates/sim/tests/scripted/former_cosigners.rs`: `cosigner_that_was_restored_long_before_it_joined_does_not_count_as_restored`, and
`cosigner_counts_as_restored_if_the_version_that_adds_it_may_precede_its_restore`. The checker has no exemption for the latter.
