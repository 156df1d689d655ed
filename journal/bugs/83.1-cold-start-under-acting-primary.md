# 83.1 An agent at an acting primary gets no notice after a cold start

State: fixed

## Found by

A random run with delegations, in which three of four hubs were restored during a failover.

## Symptom

The agent stayed attached, but its notice expired, and peers refused all its messages.

## Cause

The home hub answered each enrollment with `NeedOwnerProof`. The node left that verdict to the login at the primary, which had not been restored and kept the session.

## Fix

After that verdict the next enrollment carries the proof, if the node has the secret and cannot have lost a rotation.

## Tests

`crates/sim/tests/scripted/identity/enrollments.rs`: `notices_are_renewed_after_a_cold_start_that_spares_the_acting_primary`.

## Cost

None.
