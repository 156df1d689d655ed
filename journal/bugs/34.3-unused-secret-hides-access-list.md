# 34.3 A `--replace-secret` that reaches no node makes a recovery lose the blocks

State: fixed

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

Once an agent has attached, the node ignores the secrets that follow the last one in use. A restored or rebuilt node revokes a former list only once it has read it, and applies its own
invitation's entries if no list revokes it ([access-state](../access-state.md#lists-that-were-never-copied)). So the thief of a secret that 0.2 replaced, which left no entry, still changes no rule.

## Tests

`test_block_survives_a_replacement_that_reached_no_node` in `tests/regressions/test_runbook_faults.py`.

`test_block_survives_a_recovery_with_an_unused_secret` and `test_rule_survives_a_recovery_without_an_unused_secret_that_the_node_has_seen` in
`tests/regressions/test_access_list_faults.py`.

## Cost

One more call.
