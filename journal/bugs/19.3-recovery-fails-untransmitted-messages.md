# 19.3 A recovery without a complete entry fails untransmitted messages

State: partly fixed

## Found by

A review of the documented limits.

## Symptom

Messages that nobody canceled fail as `sender_restored`.

## Cause

The fix of [2.2](2.2-canceled-message-sent-after-restore.md) fails each message whose cancellation the session log may have lost.

## Fix

None exists for a missing entry, short of storing cancellations at further hubs. In one history, a snapshot holds an untransmitted message, the
application cancels it, and the disk is rolled back in place. In another, the node crashes at the moment of that snapshot. Once the entry is lost,
all disks are the same in both. The first forbids sending the message, so the second fails it too.

Claims no longer displace the outbox's markers, which have their own [watermark](../watermarks.md).
For an entry that is full of markers, one marker for all of an agent's cancellations would help, with an expiry beyond the horizon, like `ChangedExpiries`. Its absence would
show that nothing was canceled. It must be confirmed before each cancellation, but an attach repeats unconfirmed facts in the order of their expiries, 1,024 at a time.
A mistake there would send a canceled message. It was not attempted, for lack of time.

## Tests

`recovery_with_an_incomplete_session_log_fails_no_uncanceled_message` in `crates/sim/tests/scripted/messaging/final_outcomes.rs` passes.
`recovery_with_dropped_cancellations_fails_no_uncanceled_message` is expected to fail.

## Cost

None.

## Remaining

If an agent recovers without an entry, or after 32,768 markers, its untransmitted messages from before a restore or crash fail as `sender_restored`.
