# 89.2 A backup that someone else wrote to the bucket is restored

State: fixed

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

Each hub and node has `secrets/backup.secret`, which keys a MAC of the manifest and one of the whole backup. `restore` and `backup verify` require both, and that the manifest has the time in the object's name.
[Bucket backups](../bucket-backups.md#authentication) has the options.

## Tests

In `crates/cli/tests/cli/buckets.rs`: `backup_from_another_writer_is_refused`, `older_backup_under_a_newer_name_is_refused`.
`only_the_unchanged_stream_of_the_same_secret_is_read` in `crates/cli/src/commands/backup/authentication.rs` changes each byte.

## Cost

One more command per hub and node, and one pass of BLAKE3 over each backup.
