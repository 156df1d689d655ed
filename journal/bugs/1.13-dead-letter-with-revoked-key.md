# 1.13 A retried dead letter is offered under a revoked key

State: fixed

## Found by

An independent model that tested key logs and revocation.

## Symptom

`dead-letters retry --all` offered a message whose key the node knew to be revoked, without a word about it.

## Cause

Retried messages were exempt from the sender check, because no sender seals them again.

## Fix

They pass the same check, in which a later rotation is harmless only if its verified statement names no emergency. The pin needs a
current notice. A failure refuses the retry, or returns a retried message to the dead letters. `--skip-sender-check` overrides the
check for one retry.

## Tests

`crates/sim/tests/scripted/messaging/sender_checks.rs`: `only_an_emergency_rotation_refuses_a_retry`,
`retried_message_is_a_dead_letter_again_once_its_revocation_is_known`, `unchecked_retry_is_offered_after_a_restart`.

## Cost

A retried message can wait for the sender's group. One new table.

## Upgrade step

To retry the dead letter of a blocked, duplicitous or revoked sender, add `--skip-sender-check`, or `?skip_sender_check=true` in
the API.
