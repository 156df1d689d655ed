# 86.3 A thief lifts a block through the group that the node has left

State: fixed

## Symptom

A node moves its agents and replaces its secret. A thief with the old key and invitation removes a block in the old group. The node is restored to before the move, starts with the new secret, and applies that removal.

## Cause

The node applied a former list once its known groups had shown no revocation of it. Only a later login named the group that had one.

## Fix

A restored node applies a former list only once its agents' logins have named their groups, or after the 30 s for which it waits for those in any case. It withholds messages meanwhile.

## Tests

`thief_of_the_invitation_lifts_no_block_at_the_group_that_the_node_has_left` in `crates/sim/tests/scripted/access_lists.rs`.
