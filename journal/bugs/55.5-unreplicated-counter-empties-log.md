# 55.5 A counter that only a restored minority stored empties the session log

State: fixed

## Found by

The simulator's quorum seeds, once in 21,500.

## Symptom

The home hub and one cosigner are rolled back, after the other members had stopped. When all start again, the group empties its session log. A node that only
crashed then recovers, and its waiting mail fails. No handler runs twice.

## Cause

A member gave its nodes the home hub's counter as soon as it stored it, although no majority might. A node returns that counter, which no member has any more, so the home hub
records the restore of a majority. In 0.3 that only invalidated final versions. Now it also empties the log, unless enough members are trusted.

## Fix

Members give their nodes only a counter that the home hub has reported, in `ConfirmCounter`, as stored by a majority.

## Tests

`counter_that_only_a_restored_minority_stored_empties_no_log` in `crates/sim/tests/scripted/quorum_log.rs`.

## Cost

A hub with traffic exchanges ten more frames a second.
