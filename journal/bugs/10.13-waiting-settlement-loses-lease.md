# 10.13 A lease expires during its consumer's settlement call

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

With `lease_ms` 1000, a message failed while its acknowledgement waited 2 s for a hub.

## Cause

Only an open poll stopped the lease.

## Fix

An open settlement call stops it too, and it starts again with the answer.

## Tests

In `crates/sim/tests/scripted/messaging/leases.rs`: `lease_does_not_run_during_a_settlement_call`.

## Cost

None.
