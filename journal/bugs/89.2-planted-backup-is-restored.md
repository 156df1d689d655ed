# 89.2 A backup that someone else wrote to the bucket is restored

State: open

## Found by

The author of [bucket backups](../bucket-backups.md). A [review](../lost-machines-review.md) wrote the test and assessed the effect.

## Symptom

Whoever may write to the bucket and knows a public key in `backup.recipients` can plant a backup, which `restore` takes as the latest. The test shows that much. By the code, a node then trusts every row:

| Planted rows | Effect |
|---|---|
| Pending messages | The node sends them under its agents' real keys, also after a recovery or an emergency rotation. |
| Inbox messages and contacts | Handlers get mail from senders that never sent it, and a name leads to the writer's agent. |
| Pins | Mail can be sealed for the writer's key. |

A thief of a backup can do none of that. The credentials of one hub or node suffice against all others that share its prefix and its public key.

## Cause

age authenticates no sender. The manifest's checksum has no key, and the check of the owner compares only public values.

## Fix

None. A secret token in the encrypted manifest would do, since age protects the stream's integrity. `backup keygen` could derive it from the private key, and `secrets/` would hold it.
It must differ for each hub and node, or one could still write another's backups.

## Tests

Expected to fail, in `crates/cli/tests/cli/buckets.rs`: `backup_from_another_writer_is_refused`.

## Remaining

Give each hub and node its own prefix, credentials and key, and treat the public key as confidential.
