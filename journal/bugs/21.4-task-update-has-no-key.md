# 21.4 `task update` asks for a repetition that it cannot deduplicate

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

With silent hubs the command failed and asked for a repetition with the same key. It had no key, and the worker got the input
twice.

## Cause

The fix of 4.7 added an error after which the update is applied, and the command made one call without a key.

## Fix

`task update` and `task cancel` always have a key, and take `--idempotency-key` and `--retry`. The error names both with their
values. An exit code of 0 was rejected, since a restore can still lose the update unnoticed. The script that showed the bug
repeats the command without the key, which is a new update, and so still reports it.

## Tests

In `tests/regressions/test_client_commands.py`: `test_repetition_of_an_unconfirmed_update_sends_nothing`.

## Cost

None.
