# 3.12 The upgrade from 0.1 loses a result in the requester's inbox

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

A task whose result waited in the inbox at the upgrade failed at its deadline.

## Cause

A worker's update takes effect when it gets its ordinal. The migration gave it one without that effect.

## Fix

The migration leaves an update that has had no effect without an ordinal, so the first start applies it.

## Tests

`unclaimed_result_of_format_1_awaits_its_ordinal` in `crates/node/src/messaging/inbox/migrations.rs`.

## Cost

None.
