# 7.8 A node's memory grows while its disk stalls

State: open

## Found by

An independent model that tested disks, links and descriptors.

## Symptom

While `fdatasync` hung, six clients that retried messages of 15 MB added 28 MiB a second.

## Cause

From reading: a request's share of the 66 MiB (`api/large_bodies.rs`) is released when its client disconnects, but its command
stays in the driver's queue.

## Fix

Not attempted yet. Hold the share until the command has left that queue.

## Tests

Expected to fail. In `tests/regressions/test_limited_disks.py`: `test_retries_during_a_disk_stall_use_bounded_memory`.

## Cost

None so far.

## Remaining

While a node's disk stalls, clients that time out and retry large messages can exhaust its memory.
