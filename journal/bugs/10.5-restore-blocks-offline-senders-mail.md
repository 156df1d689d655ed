# 10.5 A restore blocks an offline sender's mail

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

Messages that waited in the mailbox during a restore were stored and never offered.

## Cause

They waited for a predecessor whose row the restore had erased.

## Fix

A missing predecessor counts as finished if the imported log has its claim with the same expiry. A marker excludes
failures and overtaking task updates, before which earlier messages may still be missing.

## Tests

In `crates/sim/tests/scripted/messaging/missing_predecessors.rs`: `claim_that_a_restore_erased_blocks_no_later_message`.

## Cost

One more entry in the session log for each failure and each overtaking update.
