# 12.12 A killed `init` leaves an empty secret or a broken store

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

The next `init` adopted an empty secret. After a later kill it refused to run, and the store lacked `FORMAT`.

## Cause

A secret was written under its final name, and the configuration before the store.

## Fix

Every secret file is written under a temporary name and renamed without overwriting. `init` refuses an empty secret, completes a
store that lacks only the renaming of `FORMAT`, and writes the configuration last.

## Tests

In `tests/regressions/test_commands.py`: `test_killed_init_can_be_repeated`, `test_init_refuses_an_empty_secret`.

## Cost

A kill can leave a private temporary file beside a secret.
