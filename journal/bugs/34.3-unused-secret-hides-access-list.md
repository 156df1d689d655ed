# 34.3 A `--replace-secret` that reaches no node makes a recovery lose the blocks

State: open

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

None was attempted. `derive_keys` could treat the previous secret as replaced until the store has its `RevokedSecret` entry. The
command could also contact the node first.

## Tests

Expected to fail: `test_block_survives_a_replacement_that_reached_no_node` in `tests/regressions/test_runbook_faults.py`.

## Remaining

After a `--replace-secret --secret-file` that reached no node, a node that is emptied or restored and then recovered with that
file can lack its blocks.
