# 3.15 A live consumer loses its lease

State: fixed

## Found by

An independent model that tested disks and clocks.

## Symptom

Claims failed as `outcome_unknown` on a full or stalled disk, and after a restart that reverted a longer `lease_ms`.

## Cause

Leases ran on the monotonic clock, also while the node refused calls or held their answers. The store had only the `lease_ms` of the claiming poll.

## Fix

Leases run on their own clock, which stops while the driver takes no commands or a sync has taken over 250 ms. A changed `lease_ms` is stored before the poll is answered.

## Tests

In `crates/sim/tests/scripted/messaging/leases.rs`: `lease_does_not_run_while_replies_wait_for_the_disk`, `extended_lease_survives_a_power_loss`. In `lease_clock.rs`: `time_does_not_count_while_commands_are_refused`.

## Cost

Four wake-ups a second while a consumer has claims and no open call. A slow disk delays the detection of a dead consumer.
