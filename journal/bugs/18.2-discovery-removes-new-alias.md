# 18.2 Regaining an agent removes an alias that was added after the restore

State: open

## Found by

An independent model that tested the later fixes.

## Symptom

A restored node that had reached no hub confirmed the alias `billing` with `replace`. It removed the alias when it regained
an agent of that name. The same call after the first hub contact had a lasting effect.

## Cause

The fix of 13.10: `remove_restored_alias` (`contacts/mod.rs`) does not check that the alias comes from the backup.

## Fix

Not attempted yet. Remove only aliases that were stored before the restore.

## Tests

Expected to fail. In `tests/regressions/test_restore_side_effects.py`:
`test_alias_that_is_added_after_a_restore_is_retained`.

## Cost

None so far.

## Remaining

An alias that is added before a restored node regains an agent of that name is removed, so its mail goes to that agent.
