# 15.6 An acting primary whose own group has no majority is not replaced

State: fixed

## Found by

An independent model that tested the detection of restores.

## Symptom

Among 12 hubs, an acting primary's own group lost its majority. The group that it served had five of six members, but its mail expired.

## Cause

Since [4.2](4.2-report-confirmed-before-its-counter.md), a confirmation needs a rollback counter in the primary's own group. The primary kept leading without one.

## Fix

A hub whose counter has had no majority for 8 s resigns as an acting primary, and takes over no other group until a counter is replicated.
If its backup has not taken over after another 8 s, it replaces that, and prefers a member whose counter is not stalled.

## Tests

In `crates/sim/tests/scripted/rollbacks.rs`: `acting_primary_whose_own_group_has_no_majority_is_replaced`.

## Cost

The group stalls for 8 to 16 s for each such primary, and for as long as no member's own group has a majority.

## Failed attempts and wrong guesses

The resignation alone failed the test. Nodes join only the backup, whose own group can lack a majority too.
