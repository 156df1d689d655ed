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

For a request that an earlier process stored, the downtime counts too. The node's own clock would fail live tasks if it is corrected at
the start, so the arrival is the later of the node's and its hub's time, and the present is the earlier of the two.

## Tests

`type_filter_does_not_hide_a_published_gap` in `event_log.rs`. In `crates/sim/tests/scripted/messaging/clock_errors.rs`: `correction_of_a_slow_clock_counts_at_once`. In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `fast_clock_of_the_requester_does_not_delay_the_deadline_at_the_worker`.
`test_task_of_a_fast_requester_does_not_start_after_its_timeout` in `tests/regressions/test_task_limits.py`, whose case with a mailbox is the expected failure.
`correction_of_a_slow_clock_at_a_restart_does_not_expire_a_request` guards against the opposite error.

## Cost

Two more fields per inbox row.

## Remaining

Under a requester's fast clock, a request that waited in a mailbox can start after its timeout, and a task that its worker had claimed
ends later by the downtime of that worker's node, each by at most the clock's error.

No fix at the worker's node covers the mailbox. In one history a requester whose clock is 4 minutes ahead sent the request 4 minutes ago.
In the other a requester with a right clock has just sent it. The node gets the same bytes at the same time, and must offer the second.
Each hub could report how long it has stored an envelope, which would leave only the delay on links. Neither that nor counting the downtime
of a claimed task was attempted, for lack of time.
