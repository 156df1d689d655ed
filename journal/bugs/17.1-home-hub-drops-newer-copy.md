# 17.1 A home hub drops the former primary's newer copy

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

A home hub crashed, and returned while its acting primary was down. A message that had been canceled during the failover was processed.
In another run, a processed message stayed `pending` while its recipient was offline. Both cases pass without the fix of
[8.4](8.4-mailbox-after-failover.md).

## Cause

`store_envelope` (`relay/transfers.rs`) accepts and drops a forwarded copy if it has one with an equal header from the
sender's hub. A withdrawal has its message's header, and a `Finished` receipt has that of an earlier `UnknownPredecessor`.

## Fix

Each stored copy has `copy_stored_at`, which travels between hubs as `age.copy_ms`. A copy from the sender's hub displaces another hub's
only if it is the newer one. Otherwise both stay, since one hub must not replace what the sender's hub queued.

## Tests

In `tests/regressions/test_failback_copies.py`, with `absent_primary`:
`test_withdrawal_during_a_failover_survives_the_failback`, `test_final_receipt_during_a_failover_survives_the_failback`.

## Cost

One timestamp per stored envelope, which the upgrade to format 3 adds, and a few bytes per forwarded stored envelope. If both copies stay,
the message precedes its withdrawal, so a waiting consumer can claim it first, as `may_have_been_processed` states.
