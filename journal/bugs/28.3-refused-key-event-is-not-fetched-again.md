# 28.3 A key event that a full disk refused is not fetched again

State: open

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A requester was restored while its worker's disk was full. The worker's task was still open 20 s after space was freed. After a
routine rotation during a full disk, a dead letter's retry still failed with "the disk is full" 10 s after space was freed.

## Cause

`apply_pushed_event` (`pins/watch.rs:170`) drops the refused event. Only an envelope from that peer, a send to it or a new watch
list advances the pin, and `incomplete_pins` keeps the old error.

## Fix

None was attempted. Watch the incomplete pins again when space returns, and lend the reserve to the events of an open task's peer.

## Tests

`tests/regressions/test_resource_faults.py`: `test_recovery_of_a_peer_during_a_full_disk_ends_its_task`,
`test_routine_rotation_during_a_full_disk_blocks_no_later_retry` (expected to fail).

## Cost

None.

## Remaining

A key event that a full disk refused is not fetched again.
