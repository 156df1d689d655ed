# 54.2 A restored node that no hub serves reports an expiry late

State: fixed

## Found by

Simulator seed 947007788 at `8e19ad32`, the only failure among 20,000.

## Symptom

A node was restored from a backup that was 15 s old, with `max_clock_skew` at 10 s, while its home hub was down and no failover was possible.
Three cosigners answered it within 40 ms. A message became final only when the home hub returned, 3.9 s after its expiry. That could last a minute.

## Cause

The backup's age looks like a forward step of the clock, which the node withholds until a hub confirms it. The documents say "a hub", but only the
hello of the serving hub counted.

## Fix

Any other hub's hello that agrees with the node's clock shortens the wait from a minute to 500 ms. The serving hub can still contradict both, and
another hub can never delay an expiry.

Taking a cosigner's time as the reference was rejected: the first hello would win, and a wrong one would also shift the deadlines of tasks.
The checker is unchanged. It measures a downtime from the stop, so a seed that restores an old backup while no hub at all is reachable would fail it.
The node cannot tell that case from a wrong clock.

## Tests

`cosigners_confirm_the_downtime_of_a_restored_node_that_no_hub_serves` in `crates/sim/tests/scripted/messaging/clock_errors.rs`, and
`third_clock_confirms_downtime_unless_the_reference_clock_contradicts_it`.

## Cost

If a node's clock and a cosigner's are ahead by the same amount, and the serving hub is silent, mail expires early after 500 ms instead of a minute.
