# 41.2 A worker's task outlives its deadline after a power loss

State: fixed

## Found by

The simulator, with seeds 410004911 and 410005675 at `d19ebc0c`.

## Symptom

The worker's node lost power at 17.2 s and started at 37.6 s, after the task's deadline at 37.0 s. It failed the task only at 58.0 s, which violates P4.
In the second seed, a node started with a slow clock that was corrected a second later, and reported an expiry 59 s late.

## Cause

A long downtime or a forward step of the clock counts only after a hub's time confirms it, or after a minute. The node took that time only from a
`Hello` on a primary's link. Both nodes started while their home hub was down, and reached the new primary by promoting a standby link, whose `Hello` had already arrived.

## Fix

A standby link keeps the time of its `Hello`. At its promotion, a node that has no hub's time takes that one, if it is within `max_clock_skew` of its own.

The reading may predate a suspension, so it never contradicts the node's clock. A node whose clock differs by more waits for the minute, as before.

## Tests

In `crates/sim/tests/scripted/messaging/clock_errors.rs`: `promoted_backup_hub_confirms_the_downtime` and `promoted_backup_hub_confirms_the_correction_of_a_slow_clock`.

## Cost

None.

## Failed attempts and wrong guesses

The second seed was first taken for [24.5](24.5-idle-time-counts-as-downtime.md).

The test of the downtime first used a message, and passed without the fix: a hub's refusal of an expired envelope also carries its time.
