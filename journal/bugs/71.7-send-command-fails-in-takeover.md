# 71.7 `zoweave send` fails during a takeover

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

With the URLs of all replicas, 6 of 623 sends ended with a connection error or `unavailable`. Four of those messages were delivered, so a repetition would have run twice.

## Cause

The command sent once, without an idempotency key.

## Fix

With several URLs it submits as the libraries do. The Rust client also repeats a read that gets `unavailable` from a replica that is then no longer active.
That failed 1 of the next 722 sends, before its submission, and has no test of its own.

## Tests

`send_command_continues_after_a_takeover` in `crates/cli/tests/cli/replicas.rs`.
