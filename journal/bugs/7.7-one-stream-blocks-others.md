# 7.7 One stream blocks a sender's other mail

State: fixed

## Found by

Independent models that tested disks and the client libraries.

## Symptom

At a hub with 100 MiB free, a message of 16 MB for an offline agent blocked its sender's mail to the hub's online agents.
Backpressure for one queue refused sends to the recipient's idle queue.

## Cause

The hub refuses that envelope with `DiskFull` (`relay/quota.rs`), and the sender's hub retries it at the head of the
sender's queue for the whole peer. The window of `outbox/congestion.rs` is per recipient.

## Fix

A stored envelope that gets `DiskFull` moves to its stream's queue for refused envelopes. The outbox keeps one window per recipient and queue.

## Tests

In `tests/regressions/test_limited_disks.py`:
`test_large_message_for_an_offline_agent_blocks_no_other_recipient`. In `crates/sim/tests/scripted/messaging/backpressure.rs`:
`overloaded_queue_causes_no_backpressure_for_another_queue`.

## Cost

While a hub's disk is full, its peers retry one envelope per stream every 2 s, instead of one per sender.
