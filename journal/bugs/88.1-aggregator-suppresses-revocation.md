# 88.1 A dishonest aggregator suppresses a revocation

State: fixed

## Found by

A model's [review](../scale-review.md).

## Symptom

A node that was offline during an emergency rotation accepted the revoked key, although its own hub and the agent's group were honest.

## Cause

The group leaves a rotation to an aggregator once it has seen that hub's bulletin. Other hubs could still refuse that bulletin in two ways.

- The aggregator gave them two false versions first, dated to expire before any offer. They took both of its index entries, and the group never saw the contest.
- It filled its quota at a restored hub. The submitter checked for a flood only once, after a minute, and not after its own restart.

## Fix

A bulletin near either end of the time range cannot add the second version. Once a minute, a hub looks for origins above half of their quota, and publishes again
what their bulletins hold for its groups. That replaces the submitter's check. It also covers an aggregator that has left the federation, which no test does.

Federations of under 16 hubs no longer aggregate. One bulletin that named 16 invented home hubs had made any federation do so.

## Tests

`crates/sim/tests/scripted/keys/aggregation.rs`, each seen to fail without its fix: `false_versions_that_expire_*`, `restored_hub_gets_a_rotation_*`, `rotations_of_invented_hubs_*` and `no_hub_of_a_small_federation_*`.

## Cost

While an origin is above half of its quota, each process reads its bulletins once, within the steps' budget, and passes over all bulletins' entries in memory once a minute.
