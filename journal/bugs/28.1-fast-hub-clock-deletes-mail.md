# 28.1 A hub with a fast clock deletes acknowledged mail

State: open

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A hub started with its clock two days ahead, and was corrected after 8 s. It had deleted a message with a lifetime of 24 h. The
recipient gets nothing unless the sender returns before the expiry.

## Cause

`delete_expired` (`hub/src/relay/delivery.rs:141`, also line 113) uses `steady_time`. Only nodes call `enable_jump_check`, so a
hub trusts its first reading at once, although five peers contradict it.

## Fix

None was attempted. Bound the cutoff by `estimate_peer_time`, and delete nothing after a start until peers have reported their
clocks.

## Tests

`tests/regressions/test_resource_faults.py`: `test_hub_that_starts_with_a_fast_clock_keeps_acknowledged_mail` (expected to fail).

## Cost

None.

## Remaining

A hub with a fast clock deletes acknowledged mail.
