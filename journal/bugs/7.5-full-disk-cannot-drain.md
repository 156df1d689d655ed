# 7.5 A node with a full disk cannot finish its accepted work

State: fixed

## Found by

An independent model that tested disks, links and descriptors.

## Symptom

With only its reserve left, a node offered none of its stored mail after the sender's rotation, and refused a task's result of 2
bytes.

## Cause

Stored copies under a replaced key need new copies, which the inbox refuses on a full disk (`inbox/admission/mod.rs`,
`pins/table.rs`). `check_capacity` in `outbox/submit.rs` refuses every send, results included.

## Fix

The ledger now knows how much of the reserve is left, and lends it to accepted work while the disk is nearly full: to a task's updates in both
directions, the reply to a claimed message, and the missing first message of a stream. They leave half of the reserve, or an eighth if they end the work and have at most 16 KiB.

A full disk still opens the envelopes of a sender with stored messages, or for an agent with an open task. That sender's key events use the reserve too,
within a token bucket of 8 MiB. A new copy of a large message replaces only its notice (`INBOX_LATER_NOTICES`), since the reserve cannot hold a second copy of the inbox.

## Tests

In `tests/regressions/test_limited_disks.py`: `test_full_inbox_drains_after_the_senders_rotation`,
`test_worker_with_a_full_disk_finishes_an_accepted_task`.
The first now also requires the whole backlog in order, with the new notice, and behind a refused message. No test covers replies, arriving updates or missing first messages on a full disk.

## Cost

One more read and one more deletion for each message of over 16 KiB. A result that the reserve cannot hold three times, from about 10 MiB on, still gets `backpressure` until space is freed.
A new message that stands before the awaited copies in the mailbox returns to its sender with `InboxLimit`.
`/readyz` still succeeds on a full disk, because only the consumers that a load balancer would cut off can free the space. `status` and `doctor` report it.
