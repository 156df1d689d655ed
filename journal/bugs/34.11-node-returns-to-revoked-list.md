# 34.11 A node returns to an access list that it has revoked

State: fixed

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

A node with a valid list ignores a secret file that does not derive that list's key and leads to one of its former keys.

Changing the key only to a secret that an agent or the journal names was rejected, since a rebuilt node has neither.

## Tests

`test_rule_survives_a_secret_file_without_the_unused_secret` in `tests/regressions/test_access_list_faults.py`.
`test_rule_survives_a_command_with_the_secret_files_backup` in `tests/regressions/test_runbook_faults.py` is the original case, whose
command no longer leaves an unused secret.
