# 12.3 Replacing or removing an acting primary deletes its mailboxes

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

During a failover, `replace-cosigner` or `remove-hub` of the acting primary succeeded. None of an offline sender's acknowledged
messages arrived.

## Cause

The former primary forwarded its mailboxes, but was no longer a member. The new primary refused them, and they were deleted.
`publish` did not look at the backlog of a hub that it removed.

## Fix

After `SenderNotAuthorized`, a hub forwards the envelope in its own name, with the `redirect` of
[3.2](3.2-move-strands-mailbox.md). A hub's report says whether it stores mail for other hubs, and `publish` waits for that before
it removes the hub.

## Tests

`crates/sim/tests/scripted/messaging/offline_senders.rs`: `acting_primary_that_leaves_the_group_forwards_its_mailboxes`.

## Cost

Removing a hub that stores mail for an unreachable one needs `--abandon-mail`. One more field in the report.
