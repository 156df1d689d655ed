# 6.1 A library's task completes with missing updates

State: fixed

## Found by

A lead of an independent model that tested the gateways.

## Symptom

By reading, a handle could skip updates and still yield the result, as an A2A stream did.

## Cause

An expired lease made dead letters of claimed updates. An update expired after `message_ttl` even if its task lived
longer. A worker gave up on an update after five minutes.

## Fix

An update lives until its task's deadline. 5.7 and 5.3 remove the other two causes.

The node counts the updates that expire unread. A handle's next read then fails once with `not_found`, and later reads yield the rest.
`wait_for_result` is unaffected.

## Tests

In `clients/conformance/test_task_updates.py`: `test_update_lives_until_its_deadline`, `test_resumed_task_survives_a_lost_lease`,
`test_resumed_task_reports_expired_updates`. In `tests/regressions/test_libraries.py`: `test_resumed_task_omits_no_expired_update_silently`.

## Cost

Unread updates are stored until the deadline. A program that iterates over a task after its deadline must handle the error.
