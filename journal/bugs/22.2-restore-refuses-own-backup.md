# 22.2 `node restore` refuses a backup whose secret an earlier release replaced

State: fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

0.1 or 0.2 had taken the secret off the host and replaced it. 0.3 refused a backup from before that as another node's.

## Cause

The fix of 1.14 compares owner tags, and those releases recorded only the successor's.

## Fix

A backup also matches if one of its agents is in the current data, or has a replacement of its secret in `rotation.journal`.

## Tests

`test_restore_accepts_a_backup_whose_secret_an_earlier_release_replaced` in `tests/regressions/test_secret_files.py`.

## Cost

None.
