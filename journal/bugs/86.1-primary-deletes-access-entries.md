# 86.1 A dishonest primary erases a block at all members

State: fixed

## Symptom

A primary deletes an entry of a node's access list through the log, or never stores it. After a restore of the node's whole directory, the blocked sender's mail runs. Under 0.3 two cosigners returned the entry.

## Cause

Once the lists were in the quorum log, every copy passed through the primary.

## Fix

The node again writes and reads a [copy](../../docs/protocol/access-lists.md#member-copies) on each standby link. Only a token that derives from the list's key and the member's id changes it.
Under 0.3 the invitation sufficed, which the home hub can issue.

| Rejected option | Why |
|---|---|
| Members retain what a batch removes | A primary can also omit a write, and then no member ever has the entry. The deletions that free a former list's space would free none. |
| Signed deletions | The same omission |

## Tests

`rule_survives_its_deletion_by_a_dishonest_primary` in `crates/sim/tests/scripted/access_lists.rs`, and `member_copy_changes_only_with_its_invitation_and_token` in `crates/hub/src/access_pages.rs`.

## Cost

A start reads three copies instead of one, and waits up to 1.5 s for a silent standby member, as in 0.3.
