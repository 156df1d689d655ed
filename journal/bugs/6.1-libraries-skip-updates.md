# 6.1 A library's task completes with missing updates

State: partly fixed

## Found by

A lead of an independent model that tested the gateways.

## Symptom

By reading, a handle could skip updates and still yield the result, as an A2A stream did.

## Cause

An expired lease made dead letters of claimed updates. An update expired after `message_ttl` even if its task lived
longer. A worker gave up on an update after five minutes.

## Fix

An update lives until its task's deadline. 5.7 and 5.3 remove the other two causes.

## Tests

In `clients/conformance/test_task_updates.py`: `test_update_lives_until_its_deadline`,
`test_resumed_task_survives_a_lost_lease`. `tests/regressions/test_libraries.py` shows what remains.

## Cost

Unread updates are stored until the deadline.

## Remaining

A completed task that is resumed after its deadline yields its result, with no error for the unread updates that have
expired.
