# 28.3 A key event that a full disk refused is not fetched again

State: fixed

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A requester was restored while its worker's disk was full. The worker's task was still open 20 s after space was freed. After a
routine rotation during a full disk, a dead letter's retry still failed with "the disk is full" 10 s after space was freed.

## Cause

`apply_pushed_event` (`pins/watch.rs:170`) drops the refused event. Only an envelope from that peer, a send to it or a new watch
list advances the pin, and `incomplete_pins` keeps the old error.

## Fix

Each refusal starts a timer for the pin. Once a second the node checks whether the event would be admitted, and then watches the
pin again, so the hub pushes the event again. If the node has an open task with that peer, the event may use the reserve, within
the token bucket of bug 7.5. A restore then ends the task while the disk is still full.

## Tests

`tests/regressions/test_resource_faults.py`: `test_recovery_of_a_peer_during_a_full_disk_ends_its_task`,
`test_routine_rotation_during_a_full_disk_blocks_no_later_retry`.
The first also runs on a disk that stays full.

The scripted test `full_disk_refuses_a_pushed_event_but_still_revokes_the_key` required the old pin a second after space was freed,
which is this bug. It now requires the old pin while the disk is full, the new one afterwards, and no handled message in either phase.

## Cost

While events are refused, the node checks up to 256 pins a second.
