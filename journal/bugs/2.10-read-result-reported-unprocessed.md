# 2.10 A result that was read fails as unprocessed

State: fixed

## Found by

An independent model that tested the node's HTTP API.

## Symptom

A requester without a consumer read a result through its task. The worker's message expired with
`may_have_been_processed = false`.

## Cause

Only consumers counted as processing.

## Fix

A worker's update that has set its task's state fails with `may_have_been_processed`.

## Tests

In `crates/sim/tests/scripted/messaging/final_outcomes.rs`:
`result_that_completed_its_task_is_not_reported_as_unprocessed`.

## Cost

None.

## Failed attempts and wrong guesses

The rule first covered the requester's cancellations too. An existing test expects those to be unprocessed, and no
application can read their payload.
