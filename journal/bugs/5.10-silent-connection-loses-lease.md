# 5.10 A silently dropped connection loses a live worker's lease

State: partly fixed

## Found by

An independent model that tested the libraries.

## Symptom

After a proxy discarded one connection's data, a running task failed as `outcome_unknown`.

## Cause

Renewals waited for the unanswered one, or shared its call stream, for 60 to 90 s.

## Fix

Renewals use HTTP. An unanswered one is repeated on another connection after a twelfth of the lease.

## Tests

In `clients/conformance/test_outages.py`: `test_lease_survives_silently_broken_connections`.
`tests/regressions/test_libraries.py` shows what remains.

## Cost

Up to 12 open renewals per consumer while its node does not answer.

## Remaining

A Python handler that holds the GIL for longer than `lease`, in one call of an extension, stops the renewals, and its
message fails as `outcome_unknown`.
