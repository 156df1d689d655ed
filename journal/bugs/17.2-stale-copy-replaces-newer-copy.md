# 17.2 A returning home hub's stale copy replaces a newer one

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

Two agents had one home hub, which crashed and returned. A message that had been canceled during the failover was processed. In
another run, a processed message stayed `pending` while its recipient was offline, as in release 0.2.

## Cause

The home hub forwards its old mailbox to the acting primary before the failback. `store_envelope` (`relay/transfers.rs`)
treats that copy as the one from the sender's hub, so it replaces the withdrawal or the `Finished` receipt.

## Fix

A copy from a mailbox never replaces a newer one, whichever hub forwards it. The ages of [17.1](17.1-home-hub-drops-newer-copy.md) order them.

## Tests

In `tests/regressions/test_failback_copies.py`, with `common_hub`:
`test_withdrawal_during_a_failover_survives_the_failback`, `test_final_receipt_during_a_failover_survives_the_failback`.

## Cost

None beyond that of 17.1. A hub measures an age on its own wall clock, so a step of that clock by more than the time between two copies
can misorder them.
