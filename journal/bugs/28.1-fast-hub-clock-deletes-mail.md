# 28.1 A hub with a fast clock deletes acknowledged mail

State: fixed

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A hub started with its clock two days ahead, and was corrected after 8 s. It had deleted a message with a lifetime of 24 h. The
recipient gets nothing unless the sender returns before the expiry.

## Cause

`delete_expired` (`hub/src/relay/delivery.rs:141`, also line 113) uses `steady_time`. Only nodes call `enable_jump_check`, so a
hub trusts its first reading at once, although five peers contradict it.

## Fix

Both deletions use `read_expiry_time`. It is the steady time, or the peers' median if the hub's clock is over `max_clock_skew`
ahead of that. There is none until a peer has reported its clock, as for bulletins. The session log needed no change, because its
claims also wait for the run time.

The run time was considered as a substitute for a missing report, and rejected: it starts from the wall clock of the store's first
use, which may be the wrong one.

## Tests

`tests/regressions/test_resource_faults.py`: `test_hub_that_starts_with_a_fast_clock_keeps_acknowledged_mail`.

## Cost

A hub that has reached no member of its groups since its start keeps expired mail. Peers with slow clocks delay the deletion. A
hub still deletes early if half of the peers that have reported share its error.
