# 14.2 After the upgrade, a retry with another payload is delivered and never offered

State: fixed

## Found by

An independent model that tested the send identity.

## Symptom

Version 0.2 had processed a key. A restored sender's `retry` with that key and another payload got `delivered`.

## Cause

A migrated record has no digest, and the recipient took `retry` as proof of equal content.

## Fix

The recipient compares the stored body. If it differs or is deleted, the retry fails as `sender_restored`.

## Tests

In `crates/node/src/messaging/inbox/send_comparison.rs`:
`retry_repeats_a_record_without_a_digest_only_if_the_bodies_are_equal`.

## Cost

A restored sender's true retry of a finished message of 0.1 or 0.2 gets `sender_restored`, with
`may_have_been_processed`, in place of `delivered`.
