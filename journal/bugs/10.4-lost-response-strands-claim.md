# 10.4 One lost response stops a consumer that polls agents in turn

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

A claim was never offered again, and kept the consumer's only slot.

## Cause

A stale cursor repeated only the claims of that poll's agents, and the response issued a current cursor.

## Fix

The other claims' offers are kept until a poll covers their agent.

## Tests

In `crates/sim/tests/scripted/messaging/leases.rs`: `lost_offer_is_repeated_after_a_poll_for_another_agent`.

## Cost

None.
