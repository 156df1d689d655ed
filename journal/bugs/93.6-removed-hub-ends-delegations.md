# 93.6 The removal of a hub ends the delegations of the agents that have left it

State: fixed

## Found by

A model's [review](../release-review.md).

## Symptom

A delegator moved, and its former hub was removed. Each recipient without its pin then failed the delegates' mail as `invalid_delegation`, although a delegation survives a move.
A channel's new member got such an agent's earlier posts as `author_unavailable`.

## Cause

A link and a post name their signer's hub at that time. Only an address with a removed hub made the node ask every hub.

## Fix

They do so too. Any peer can name an invented agent there, so these searches share 100 queries a second, after a burst of 4,096.

## Cost

A stranger who uses up that rate delays such first checks. The chain of a delegator that never left the removed hub fails only once every hub has answered.

## Tests

`delegation_outlasts_the_removal_of_the_hub_that_its_delegator_has_left` in `crates/sim/tests/scripted/identity/evacuation_faults.rs`, and
`new_member_verifies_a_post_whose_author_has_left_a_removed_hub` in `crates/sim/tests/scripted/channels/faults.rs`. No test reaches the rate.
