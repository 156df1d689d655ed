# 7.5 A node with a full disk cannot finish its accepted work

State: open

## Found by

An independent model that tested disks, links and descriptors.

## Symptom

With only its reserve left, a node offered none of its stored mail after the sender's rotation, and refused a task's result of 2
bytes.

## Cause

From reading: stored copies under a replaced key need new copies, which the inbox refuses on a full disk (`inbox/credit.rs`,
`pins/table.rs`). `check_capacity` in `outbox/submit.rs` refuses every send, results included.

## Fix

Not attempted yet. Admit a copy that replaces a stored one, its sender's pin, and a small final update of an accepted task from
the reserve.

## Tests

Expected to fail. In `tests/regressions/test_limited_disks.py`: `test_full_inbox_drains_after_the_senders_rotation`,
`test_worker_with_a_full_disk_finishes_an_accepted_task`.

## Cost

None so far.

## Remaining

A node whose disk is full cannot finish tasks, or mail whose sender has rotated, until its operator frees space.
