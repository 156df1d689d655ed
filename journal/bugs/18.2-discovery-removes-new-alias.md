# 18.2 Regaining an agent removes an alias that was added after the restore

State: fixed

## Found by

An independent model that tested the later fixes.

## Symptom

A restored node that had reached no hub confirmed the alias `billing` with `replace`. It removed the alias when it regained
an agent of that name. The same call after the first hub contact had a lasting effect.

## Cause

The fix of 13.10: `remove_restored_alias` (`contacts/mod.rs`) does not check that the alias comes from the backup.

## Fix

A new table lists the aliases that were added since the latest restore, and regaining an agent removes none of them. A restore
empties it. A rollback in place sets no mark, so every start also deletes the rows of the aliases that were checked against a
complete list of agents. An agent that is first listed after such a check and a restart therefore still displaces the alias.

## Tests

In `tests/regressions/test_restore_side_effects.py`:
`test_alias_that_is_added_after_a_restore_is_retained`.

## Cost

One more row for each added alias, normally until the next start. The table needs no migration.
