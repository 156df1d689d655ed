# 95.3 A member that a restored owner adds reads earlier posts

State: fixed

## Found by

[The release audit](../release-audit.md).

## Symptom

A restored owner added a member, and then resumed its channel. With the `history` `since_added`, that member read the posts that the owner had regained from the others.
They were made while it was removed.

## Cause

A new member reads after the owner's last entry. That was the backup's, and the resumption keeps the index of an existing rule.

## Fix

A change that adds a member or a delegator waits until the owner has attached since its start. A suspended channel refuses it as `invalid_state`, since the resumption names all members.

## Tests

`crates/sim/tests/scripted/channels/faults.rs`: `restored_owner_adds_no_member_before_the_posts_that_it_has_lost`. The audit's `check_removed_members`.

## Cost

A member of the backup keeps its index. If it was removed and added again since, and the resumption names it, it can read the regained posts from between the two.
