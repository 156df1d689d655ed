# 96.5 A stored claim whose chain has ended blocks its sender's later mail

State: fixed

## Found by

The simulator, with seed 7000096408044. No release has delegations.

## Symptom

A node stopped after it had stored the claim of a delegate's message, and before any consumer got it. The delegation ended, and the message expired.
The sender's later messages were claimed and never offered, even without a chain.

## Cause

Such a claim is withheld until 7 days after its expiry, and kept its place in its stream. A revoked key's claim blocks nothing, since each key has its own streams, but a chain has none.

## Fix

A withheld claim leaves its stream's order once it has expired with an invalid chain, since no copy can then make it valid. Before its expiry, a change of the chain seals it again.

## Tests

In `crates/sim/tests/scripted/messaging/delegation.rs`: `expired_claim_with_an_ended_chain_blocks_no_later_message`.
