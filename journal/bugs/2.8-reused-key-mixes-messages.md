# 2.8 A reused key gets another message's result, reply or position

State: fixed

## Found by

Independent models that tested the node's HTTP API and the libraries.

## Symptom

A task got another's result, a request got an earlier reply, a dead letter was overwritten, a message overtook others,
and a library skipped a task's handler.

## Cause

Results, dead letters, unfinished messages, replies and the libraries' records were keyed by the id alone.

## Fix

Results are keyed by task, and dead letters by send. A new send ends an unclaimed earlier one and gets its own ordinal,
or waits at its sender while the earlier one is claimed. A reply names its request's expiry, and has `late_reply_to` in
place of `reply_to` if the id names a later request. Messages and settlements have a `send_id`. The requester's clock
decides when a task id is free.

The libraries pass `send_id` and the request's expiry. A server forgets a task id's ending when it gets a new request,
and a request takes no reply that arrived before its call.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`: `reused_key_replaces_no_dead_letter`,
`reused_key_replaces_no_result_of_another_task`, `reused_key_does_not_inherit_the_ordinal_of_an_expired_message`,
`reused_key_gets_neither_the_outcome_nor_the_reply_of_a_handler_that_still_runs`.
In `clients/conformance/test_task_updates.py`: `test_task_with_a_reused_key_runs_its_handler`.

## Cost

A stream waits while a handler holds an expired message whose key it uses again. Dead letters and results move to new
tables.

## Upgrade step

Rust code that builds a `DeliveryKey` by its fields adds `send_id: None`.
