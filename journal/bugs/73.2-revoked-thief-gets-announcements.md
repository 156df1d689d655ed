# 73.2 A thief gets a node's announcements after its key is revoked

State: fixed

## Symptom

A thief attaches an agent while its node is cut off. The node returns and revokes the key. During each later outage of that process, the hub names its agents with mail
to the thief, and never to the node.

## Cause

The thief stayed the process's successor after that process had joined again.

## Fix

A join deletes the process's successor. With the fix of [73.1](73.1-announcement-of-mail-is-lost.md), the node also gets the announcements that went to the thief.

## Tests

`thief_gets_no_announcement_after_the_owner_has_revoked_its_key` in `crates/sim/tests/scripted/identity/waiting_mail.rs`.
