# 3.16 A clock that is ahead fails waiting mail, and later new mail

State: fixed

## Found by

An independent model that tested disks and clocks.

## Symptom

A start with a clock two days ahead failed messages and tasks. After 11 minutes with a clock 2 h ahead, new messages failed as `expired` although it was corrected.

## Cause

A process trusted its first reading at once, and a step after a minute. Pruning under that time raised `pruned_until` into the future.

## Fix

Downtime or a step of over `max_clock_skew` counts only if the hub's next hello agrees. The hub can only withhold a jump, and never advances the time beyond the node's own clock. Without a hello for a minute the jump counts: an offline node cannot tell it from real downtime, and must still report expiries.

## Tests

In `crates/sim/tests/scripted/messaging/clock_errors.rs`: `waiting_messages_and_open_tasks_survive_a_start_with_a_fast_clock`, `clock_that_was_ahead_for_long_fails_no_later_message`. In `expiry_clock.rs`: `downtime_counts_unless_the_reference_clock_contradicts_it`.

## Cost

After a downtime of over `max_clock_skew`, expiries wait for the hub's hello, or for a minute.
