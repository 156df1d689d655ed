# 10.15 A restore makes a dead letter of an unprocessed message

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

A `blocked` message became an `outcome_unknown` dead letter in a restore, and the runbook's retry processed it.

## Cause

The session log did not distinguish failures from claims.

## Fix

A failure without `may_have_been_processed` is logged with its reason. After a recovery the message fails for that
reason, and becomes no dead letter.

## Tests

In `crates/sim/tests/scripted/messaging/dead_letters.rs`:
`message_that_failed_as_unprocessed_becomes_no_dead_letter_in_a_restore`.

## Cost

One more entry in the session log for each such failure.
