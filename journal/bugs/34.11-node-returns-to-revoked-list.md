# 34.11 A node returns to an access list that it has revoked

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

A failed `--replace-secret` left an unused secret in the file, as in [34.3](34.3-unused-secret-hides-access-list.md). One rotation
used that file, and the next its backup. After a directory's restore, an allowed sender's message failed as `blocked`, and a
blocked sender's stayed pending.

## Cause

Both files cover all agents, so `update_key` (`node/src/contacts/replication.rs`) follows each. The first change revokes the list
to which the second returns, and a restored node stores no rule of a revoked list.

## Fix

None was attempted. The node could ignore a supplied file whose list it has revoked, or change its key only to a secret that an
agent or the journal names.

## Tests

Expected to fail: `test_rule_survives_a_command_with_the_secret_files_backup` in `tests/regressions/test_runbook_faults.py`.

## Remaining

After commands with a secret file that has an unused secret and then with its earlier copy, a directory's restore undoes later
`allow` rules.
