# 10.12 A node's short pause counts against a lease

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

A pause of 9 s used up a lease of 10 s; one of 12 s did not.

## Cause

A pause was noticed only if the lease's own timer fired late.

## Fix

The clock of [3.15](3.15-live-lease-expires.md) ticks every 250 ms, and counts no longer interval.

## Tests

In `crates/sim/tests/scripted/messaging/leases.rs`: `pause_that_is_shorter_than_the_lease_does_not_count`.

## Cost

None beyond that of 3.15.
