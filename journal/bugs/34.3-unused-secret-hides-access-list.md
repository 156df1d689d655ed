# 34.3 A `--replace-secret` that reaches no node makes a recovery lose the blocks

State: partly fixed

## Found by

An independent model that tested the runbooks under faults.

## Symptom

`--replace-secret --secret-file` failed, since the node was down. After `restore --empty` and `agent recover` with that file, a
blocked sender reached the handler. So it did with a directory from before a `--keep-secret` rotation.

## Cause

The command appends the secret before it contacts the node (`cli/src/commands/agent/rotation.rs:92`). `derive_keys` selects the
newest secret's list, which is empty. It sets no `replaced_key`, since no journal entry revokes the earlier secret, and a former
list supplies only revoked tokens.

## Fix

The command contacts the node before it changes the file.

Reading the previous secret's list until a `RevokedSecret` entry appears was rejected. Release 0.2 wrote no such entry, so a rebuilt
node would apply the rules of a thief with the replaced secret.

## Tests

`test_block_survives_a_replacement_that_reached_no_node` in `tests/regressions/test_runbook_faults.py`.

Expected to fail: `test_block_survives_a_recovery_with_an_unused_secret` in
`tests/regressions/test_access_list_faults.py`.

## Cost

One more call.

## Remaining

If the node refuses a `--replace-secret --secret-file`, or stops between the command's two calls, a node that is emptied or restored and then recovered with that file can lack its blocks.
If a running node has seen that file, a recovery with the file's earlier copy stores none of the rules, and only withholds the blocked senders' mail.

There was no time to attempt a fix. A rebuilt node revokes the earlier secret's lists at its first link, and only its agents' logs later show that the
newest secret is unused. It would have to read that secret's latest list then, before it offers any message.
