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

No thread of that process can run meanwhile, so the node sees exactly what it sees of a stopped or hung worker, whose lease must expire.
Renewing from a child process was considered and not built: it would also renew for a deadlocked parent, and the library cannot assume
that it may start an interpreter. Such a handler needs a `lease` above its longest call.
