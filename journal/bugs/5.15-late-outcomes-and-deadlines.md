# 5.15 Outcomes and deadlines are late

State: partly fixed

## Found by

An independent model that reviewed the node.

## Symptom

A `types` filter hid `gap` during a mass expiry. The correction of a slow clock delayed deadlines by a minute. A requester's fast clock kept a task open at its worker.

## Cause

Published `gap` events passed the filter like others. A correction counted as an untrusted forward step. The worker knew only the requester's wall-clock deadline.

## Fix

No filter applies to `gap`. A step counts at once as far as the hub's clock agrees. The worker's node counts a task's timeout in run
time from the request's arrival: it ends the task then, and fails an unclaimed request as `expired`.

## Tests

`type_filter_does_not_hide_a_published_gap` in `event_log.rs`. In `crates/sim/tests/scripted/messaging/clock_errors.rs`: `correction_of_a_slow_clock_counts_at_once`. In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `fast_clock_of_the_requester_does_not_delay_the_deadline_at_the_worker`.
`test_task_of_a_fast_requester_does_not_start_after_its_timeout` in `tests/regressions/test_task_limits.py`, whose case with a stopped worker is the expected failure.

## Cost

One more field per inbox row.

## Remaining

Under a requester's fast clock, the worker's side ends later by the time that the request spent in a mailbox or at a stopped node, up to
the clock's error, and the request can be offered meanwhile. For a mailbox, the worker's node sees the same bytes at the same time as
from a requester with a right clock that has just sent them. For its own downtime it has only its wall clock, whose correction at a
start would fail live tasks.
