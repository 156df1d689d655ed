# 5.15 Outcomes and deadlines are late

State: partly fixed

## Found by

An independent model that reviewed the node.

## Symptom

A `types` filter hid `gap` during a mass expiry. The correction of a slow clock delayed deadlines by a minute. A requester's fast clock kept a task open at its worker.

## Cause

Published `gap` events passed the filter like others. A correction counted as an untrusted forward step. The worker knew only the requester's wall-clock deadline.

## Fix

No filter applies to `gap`. A step counts at once as far as the hub's clock agrees. The worker also ends a task when its timeout has passed since the claim.

## Tests

`type_filter_does_not_hide_a_published_gap` in `event_log.rs`. In `crates/sim/tests/scripted/messaging/clock_errors.rs`: `correction_of_a_slow_clock_counts_at_once`. In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `fast_clock_of_the_requester_does_not_delay_the_deadline_at_the_worker`.
`test_task_of_a_fast_requester_does_not_start_after_its_timeout` in `tests/regressions/test_task_limits.py` is the expected failure.

## Cost

None.

## Remaining

Under a requester's fast clock, the worker's side ends later by the time that the request waited for its claim, up to the clock's error. If that requester is down, the request is still offered after its timeout.
