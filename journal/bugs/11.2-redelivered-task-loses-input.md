# 11.2 A task's input is `delivered` unread, and lost in a redelivery

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

A worker was killed before it read an input. The next attempt waited for that input until the deadline.

## Cause

The libraries acknowledged an input when they buffered it.

## Fix

An input is acknowledged when it is read, and released if it never is, which fails it as `task_ended`. With `redeliver`,
input from before the first question stays claimed until the handler ends. At the node, such a claim shares its
request's slot of `max_in_flight`.

A server acknowledges no unread input, whatever its amount. The node bounds the claims by task, so one task's backlog stops no other's
input. Beyond 4,096 read inputs or 64 MiB before the first question, the server settles further ones with `evict`, and its death then
fails the task as `outcome_unknown`: no attempt runs with part of its input.

## Tests

In `clients/conformance/test_task_updates.py`: `test_redelivered_task_gets_its_input_again`,
`test_unread_input_takes_no_slot_and_is_not_delivered`, and `test_redelivered_task_gets_a_large_backlog_of_input`, which is also in
`tests/regressions/test_task_limits.py`. In the simulator: `task_with_evicted_input_fails_instead_of_a_redelivery`.

## Cost

Input is `delivered` later, and counts against the inbox's capacity until then. Over 256 MiB of unread input fails its task as `rejected`.
