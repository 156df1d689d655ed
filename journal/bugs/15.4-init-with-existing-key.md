# 15.4 Hubs that are recreated with `hub init` revive a revoked key

State: fixed

## Found by

An independent model that tested the detection of restores.

## Symptom

Both of two hubs were recreated from their keys, and the owner was restored. The notice went from tip 3 to tip 0, without an alert.

## Cause

Unlike `hub restore --empty`, `hub init` left no restore mark.

## Fix

`hub init` marks the store as restored if the key already exists.

## Tests

In `tests/regressions/test_group_restores.py`: `test_init_with_existing_keys_is_a_group_restore`.

## Cost

A new federation whose keys were generated before `hub init`, or by an interrupted one, starts as a restored one, with the costs of [4.4](4.4-group-restore-revives-revoked-key.md).
