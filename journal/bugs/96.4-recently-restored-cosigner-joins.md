# 96.4 A cosigner that joins a group soon after its restore counts as restored there

State: open

## Found by

The simulator's quorum seeds with seven or eight hubs, such as 2000070400891 at `b259b9ae`. It is the remainder of [55.1](55.1-joined-group-counts-as-restored.md), and release 0.3 has it too.

## Symptom

A change of the federation adds a cosigner that has caught up since its restore. With two restored cosigners of that group, its home hub reports a group restore, and withholds each agent until its node has proved its key.

## Cause

A hub trusts that it never signed in a group only if the version that adds it was issued over `max_clock_skew` after its catch-up (`witness/restored_groups.rs`). An earlier version may be one that the restore has erased.

## Fix

None yet. A federation file would have to name the restores that it follows. Until then, wait for `max_clock_skew` after a restore before a change of the cosigners.

## Tests

Expected to fail, in `crates/sim/tests/scripted/former_cosigners.rs`: `cosigner_that_caught_up_a_minute_before_it_joined_does_not_count_as_restored`. The checker has no exemption for it.
