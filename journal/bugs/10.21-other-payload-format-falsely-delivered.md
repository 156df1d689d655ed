# 10.21 A used key with another payload format or task state gets the first outcome

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

The same bytes as JSON instead of text were `delivered` and never offered. An update with another `state` changed
nothing.

## Cause

The checksum covered only the payload's bytes and the task's id.

## Fix

The digest also covers the format, the content type and the task state.

## Tests

`digest_covers_the_payload_format_and_the_task_state` in `crates/protocol/src/send_identity.rs`.
A check that expects status 200 for the second call fails, because that call is now refused as
`idempotency_conflict`.

## Cost

None.
