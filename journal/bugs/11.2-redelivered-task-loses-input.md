# 11.2 A task's input is `delivered` unread, and lost in a redelivery

State: partly fixed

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

## Tests

In `clients/conformance/test_task_updates.py`: `test_redelivered_task_gets_its_input_again`,
`test_unread_input_takes_no_slot_and_is_not_delivered`. `test_redelivered_task_gets_a_large_backlog_of_input` in
`tests/regressions/test_task_limits.py` is the expected failure.

## Cost

Input is `delivered` later.

## Remaining

As in 5.7, a server with over 4,096 unsettled inputs or 64 MiB of them acknowledges those of its oldest task, whose next
attempt then does not get them.
