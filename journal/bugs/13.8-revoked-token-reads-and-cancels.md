# 13.8 After a known restore a revoked token reads results and cancels messages

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

Before the first contact with a hub, a revoked named token read a task's result and canceled another token's message.

## Cause

The list of calls that need a verified token omitted the outbox, tasks and events.

## Fix

Of those, only sends, their outcomes and new tasks are admitted, and the match has no default arm. The default token and
rollbacks in place are [3.6](3.6-restore-revives-access.md).

## Tests

`tests/regressions/test_restored_nodes.py`: `test_unverified_token_reads_no_task_and_cancels_no_message`.

## Cost

Valid named tokens get `unavailable` for these calls until the restored node has the access list.
