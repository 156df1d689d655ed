# 33.5 A sender's restore delivers a message that had failed as `payload_damaged`

State: fixed

## Found by

An independent model that tested outcomes, cancellations and the relay.

## Symptom

A message failed as `payload_damaged` at its sender, and its successor was delivered. After a restore of the sender, the failed message was
processed, out of order, and its outcome changed to `delivered`. The failure had `may_have_been_processed`.

## Cause

`fail_damaged_message` in `crates/node/src/messaging/outbox/failures.rs` does not call `log_failure`, and `LOGGED_REASONS` lacks the reason.
`fail_revoked_send` logs nothing either, but was not tested.

## Fix

Both functions log the failure like a cancellation, and a recovery looks for `payload_damaged` among its imports.
No test covers a second restore after a revoked send.

## Tests

In `tests/regressions/test_surviving_copies.py`: `test_restore_of_the_sender_does_not_revive_its_failed_message`.

## Cost

One entry in the session log for each such failure. As for a cancellation with `may_have_been_processed`, the outcome does not wait for the hub's confirmation of that entry.
