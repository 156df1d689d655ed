# 24.5 Idle time before a restart counts as downtime, and delays expiries

State: fixed

## Found by

Simulator seed 720006268, at `fade0641`.

## Symptom

A node was down for 3.7 s, less than `max_clock_skew`, and then reached no hub. A message became final 6.9 s after its expiry. P4 allows 2 s.

## Cause

The node stores its run time only together with other writes. At a start, all time since the last write therefore looks like downtime.
Above `max_clock_skew`, that counts only after a hub's answer or a minute, which bounds the delay. This was read from the code and matches the test.

## Fix

While a node has pending messages or open tasks, it stores its run time 60 times within `max_clock_skew`, and at most once a second. By default that is every 5 s.

The measured downtime can still be too long by that interval, a timer's second and the second until the sync. No interval removes this: a node that
crashes just after a write and one that crashes just before the next leave the same disk.

We rejected counting the first `max_clock_skew` of any downtime at once. A start with a wrong clock would then expire five minutes of messages before a hub could contradict it.

## Tests

In `crates/sim/tests/scripted/messaging/clock_errors.rs`: `idle_time_before_a_restart_is_no_downtime` and `idle_time_before_a_power_loss_delays_no_task_deadline`.

## Cost

One small write and sync in each interval, at an otherwise idle node with pending messages or open tasks.
With syncs of 15 s and a pending message, an agent query took 14 to 27 s, where it had no delay before.
