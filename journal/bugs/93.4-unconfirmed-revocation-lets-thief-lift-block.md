# 93.4 A thief lifts a block in a former list whose revocation the restored node does not find

State: partly fixed

## Found by

A model's [review](../access-and-upgrade-review.md), as what remained of [86.3](86.3-former-group-lifts-block.md).

## Symptom

A node replaces its secret. A thief with the old key and the node's invitation removes a block in the former list. The node's directory is restored, it starts with the new secret, and it applies that removal.
Release 0.3 applied no rule of a former list. It took one of two conditions:

1. Only the group to which an agent had moved had the revocation, and no login named that group within 30 s.
2. No group had the revocation.

## Fix

The first wait has no timeout if the former list would change a rule.

## Cost

Such a node withholds all messages until each agent that can attach has done so, or has learned of its move.

## Remaining

In the second case the hubs have the same bytes as if the owner had changed the rule and then lost its node during the replacement. That change was confirmed, so it must apply, and 0.3 lost it.
Applying only blocks would lose a confirmed removal instead. The emergency rotation's event could name the list's last revision, which needs a new field in the statement.
By reading, a dishonest member can also pass off the entries of a backup's thief as those of the node's own invitation.

## Tests

In `crates/sim/tests/scripted/access_lists.rs`: `thief_of_the_invitation_lifts_no_block_at_the_group_that_the_node_has_left`, whose delay of 120 s failed before the fix.
`thief_of_the_invitation_lifts_no_block_if_no_group_has_the_revocation` is expected to fail.
