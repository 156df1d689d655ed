# 59.2 A group with a round trip of over 1 s starts no view after a cold start

State: fixed

## Found by

The simulator, with seed 2000000104239 at `caeffa21`. No release has it.

## Symptom

All four hubs of a group restarted. Its agents then stayed `attaching`, without a reason and without a limit.

## Cause

A restarted member is untrusted, so the proposer needed the pre-vote of every member. It started over after a fixed 1 s, which discarded the farthest member's reply each time.

## Fix

That timeout is four times the longest round trip to an awaited member, between 1 s and 8 s.

## Tests

`group_starts_a_view_after_a_cold_start_although_a_round_trip_exceeds_a_second` in `crates/sim/tests/scripted/quorum_log.rs`.

## Cost

A proposer that lacks trusted voters repeats its pre-vote later if an absent member's round trip exceeded 250 ms.
