# 24.5 Idle time before a restart counts as downtime, and delays expiries

State: open

## Found by

Simulator seed 720006268, at `fade0641`.

## Symptom

A node was down for 3.7 s, less than `max_clock_skew`, and then reached no hub. A message became final 6.9 s after its expiry. P4 allows 2 s.

## Cause

The node stores its run time only together with other writes. At a start, all time since the last write therefore looks like downtime.
Above `max_clock_skew`, that counts only after a hub's answer or a minute, which bounds the delay. This was read from the code and matches the test.

## Fix

Not attempted, for lack of time. The node could store its run time periodically while it has pending messages or open tasks.

## Tests

`idle_time_before_a_restart_is_no_downtime` is the expected failure.
