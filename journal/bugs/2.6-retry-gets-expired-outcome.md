# 2.6 A new send with retry gets an expired message's outcome

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After a night's downtime, a job's first call was lost. Its `retry` got the previous day's `delivered`.

## Cause

A call with `retry` never released a key, so that a true retry after downtime would find its outcome.

## Fix

With other content, or after a failure as unprocessed, the call is a new send. Otherwise the two histories are identical
for the node: it sends nothing, and reports `outcome_unknown` in place of `delivered`. A task request gets
`idempotency_conflict`. A call without `retry` sends at once.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`retry_with_a_key_that_expired_during_downtime_is_not_reported_as_delivered`.

## Cost

A true retry of a delivered message gets `outcome_unknown` if the node was stopped beyond the expiry and 10 minutes.
