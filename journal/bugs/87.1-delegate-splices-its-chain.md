# 87.1 A delegate can replace, add and omit the links above its own

State: fixed

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

A delegate outlasted a revoked link by taking its replacement from its delegator's card. It also acted for a party that its delegator
began to serve only later, and it passed an allow list despite a block of its root, by omitting the root's link.

## Cause

A link's signature covered nothing of the links above it.

## Fix

It covers the next link's signature, or the absence of one.

## Tests

`crates/sim/tests/scripted/messaging/delegation/dishonest_parties.rs`: `delegate_cannot_outlast_a_revoked_link_with_its_replacement`,
`delegate_does_not_gain_a_later_delegator_of_its_own_delegator`, `delegate_cannot_truncate_its_chain_to_evade_a_block`.

## Cost

65 bytes per cached link. The encoding of a chain is unchanged.
