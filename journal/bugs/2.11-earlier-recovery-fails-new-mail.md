# 2.11 After an earlier recovery, a crash or a retry fails new messages and tasks

State: partly fixed

## Found by

The project's own fault tests.

## Symptom

A recipient had once recovered without an entry. A new message to it failed as `outcome_unknown` if its sender crashed
before the first transmission, or used `retry` after a crash and a view change. A requester that had once recovered
failed each new task with `retry`.

## Cause

A restore could lose transmissions without a recovery, so the sender assumed that any earlier process had transmitted.
It also knew nothing of the tasks that a restore had erased.

## Fix

Since 4.7, each lost transmission causes a recovery, so only a recovery lowers the recipient's sequence number. A keyed
task request is logged as a marker, and a `retry` fails only if the import has that marker or is incomplete. The worker
also fails a repeated request.

## Tests

`tests/regressions/test_earlier_recovery.py`. In `crates/sim/tests/scripted/messaging/final_outcomes.rs`:
`retry_after_a_recovery_fails_only_a_task_that_the_restore_erased`.

## Cost

One entry in the session log for each keyed task.

## Failed attempt

The pin in the backup looks like a better lower bound than 0 for the number of a lost send. It is none: an operator can restore an older backup, run it, and
then restore a newer one. Without an entry for each keyed message, two histories leave the same disks: the lost state sent this key to the recipient's
lost state, or it sent another. The libraries give every message a key, so such entries would fill the log of each busy sender, as in [14.3](14.3-markers-fill-session-log.md).

## Remaining

For 7 days after its own recovery, a sender's new message with `retry` still fails as `outcome_unknown` if its recipient
has recovered with a missing or full entry. Excluding that would take an entry in the session log for every keyed
message, which was not attempted.

A model that reviewed the documents named three more cases. No fix was tried for them.

- A message without `retry` to such a recipient fails too, if its sender queued it without knowing of that recovery, and then recovers from a state in which it was untransmitted.
  The lost state may have transmitted it before the recipient's restore or after it, and both histories leave the same disks. A fix needs the number of each first transmission in
  the session log. `test_backup_from_before_the_first_transmission_fails_no_message` in `tests/regressions/test_documented_limits.py` is expected to fail.
- So does a message whose sender still pins a key from before the recipient's recovery. A fix needs a current lookup before each first transmission. This is by reading, and has no test.
- A recovered agent's new task with `retry` can fail as `restored` if its own entry was missing or full (`may_have_opened_task`). Whether the lost state opened a task with that key
  was recorded only in the lost marker. This too is by reading, and has no expected failure.
