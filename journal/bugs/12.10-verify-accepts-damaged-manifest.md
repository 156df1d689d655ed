# 12.10 `backup verify` accepts a damaged `backup.json`

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

`verify` called a backup intact that `restore` refused as another hub's.

## Cause

The manifest had no checksum.

## Fix

It has one, which both commands check. Backups of earlier releases have none, and are accepted as before.

## Tests

In `tests/regressions/test_commands.py`: `test_verify_detects_a_damaged_manifest`.

## Cost

One field, which earlier releases ignore.
