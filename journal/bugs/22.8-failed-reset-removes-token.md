# 22.8 After a failed `token --reset`, the node does not start

State: fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

When the write failed, `api.token` was gone, and `node run` exited.

## Cause

The old file was renamed before the new one was written.

## Fix

The new token is written first, and renamed afterwards.

## Tests

`test_failed_reset_retains_the_default_token` in `tests/regressions/test_secret_files.py`.

## Cost

On a full disk, `--reset` fails and the previous token stays valid.
