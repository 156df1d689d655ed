# 22.5 Restoring a directory of 0.1 lifts a later block

State: fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

Under 0.1 a sender was allowed and later blocked. After the upgrade, a restore of the directory from in between admitted its
mail.

## Cause

Both rules migrate with revision 0, and the stored one won the tie.

## Fix

A hub's block with revision 0 replaces another rule with that revision, and gets revision 1.

## Tests

`test_block_wins_among_rules_without_revisions` in `tests/regressions/test_access_keys.py`.

## Cost

None. 0.1 recorded no order, so a block that it lifted returns with a directory that has it, as before.
