# 7.8 A node's memory grows while its disk stalls

State: fixed

## Found by

An independent model that tested disks, links and descriptors.

## Symptom

While `fdatasync` hung, six clients that retried messages of 15 MB added 28 MiB a second.

## Cause

A request's share of the 66 MiB (`api/large_bodies.rs`) is released when its client disconnects, but its command
stays in the driver's queue.

## Fix

A command holds its body's share until it leaves that queue. A body that waits for a share gets `backpressure` once no share has changed for 30 s, because it cannot notice that its client has left.
The runner drops the held reply of a canceled command. A hub or node whose outputs have waited 10 s without any completed sync is not ready, and its status says why.

## Tests

In `tests/regressions/test_limited_disks.py`: `test_retries_during_a_disk_stall_use_bounded_memory`.
`test_process_with_a_stalled_disk_is_not_ready` covers the reports.

## Cost

None measured.
