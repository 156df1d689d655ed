# 94.2 Two held lookups delay other first contacts by seconds

State: fixed

## Found by

A model's [review](../release-review.md#the-overloads-changes). No release has the window of queries.

## Symptom

A node had mail for two agents that had rotated during their home hub's outage. Its first contact with a third agent of that hub then took 2 s in the simulator, and could take up to 5 s.

## Cause

Two held queries fill a reduced window, and a probe releases them. Two errors postponed that probe:

- Its delay was twice the latest round trip, and that of a held query is 10 s.
- A probe's answer was ignored while no query waited, so the next probe followed only after its timeout.

## Fix

Only a probe's round trip can raise the delay, and each window takes its probe's answer.

## Tests

`timeouts_of_held_lookups_delay_no_other_first_contact` in `crates/sim/tests/scripted/identity/failover.rs`,
and `probe_that_is_answered_while_no_query_waits_delays_no_later_probe` in `crates/node/src/pins/query_windows.rs`.
