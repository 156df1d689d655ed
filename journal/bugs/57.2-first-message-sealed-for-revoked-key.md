# 57.2 A first message to a popular agent is sealed for a revoked key

State: partly fixed

## Found by

An independent model that reviewed the lookups at the sender's hub.

## Symptom

A popular agent's group was cut off, and the agent made an emergency rotation. Up to a minute later, a node outside sealed its first message to that agent for the revoked key.
A hub that keeps this copy can read it together with the key's thief. In 0.3 the lookup failed, and the message waited at its node.

## Cause

The partition stopped both the withdrawal and the broadcast. An idle link between hubs has one keepalive a minute, and counted as responsive until then.

## Fix

A hub uses an entry only within 5 s of the last frame on its link. Otherwise it forwards the query, whose answer makes the entries usable again.

## Tests

In `crates/sim/tests/scripted/keys/popular_agents.rs`: `first_message_is_not_sealed_for_a_key_that_was_revoked_behind_a_silent_link`.
`first_message_is_not_sealed_for_a_key_that_was_revoked_right_after_a_partition` is expected to fail.

## Cost

More forwarded queries between hubs that rarely exchange frames; see [the review](../round-trips-review.md#popular-agents).

## Remaining

For up to 5 s after a link goes silent, a first message to a popular agent can be sealed for a key that was revoked meanwhile, until the broadcast arrives.

The sender's hub cannot tell that history from one with an idle link and no rotation. Only the round trip that the list saves can. A node that has a pin is exposed in the same way, as in 0.3.
