# 15.2 A handler runs twice for an agent that its restored group forgot

State: fixed

## Found by

An independent model that tested the detection of restores.

## Symptom

Both hubs were restored from before an agent's creation, and its node returned to a snapshot from before its first claim. A delivered message
was processed again, without an alert.

## Cause

An agent keeps the default state version until its first report, and the hub took that version for a new agent.

## Fix

`NodeState` has `has_attached`. A restored group that has no record of such an agent makes it recover, as in [4.1](4.1-final-version-of-restored-hubs.md).

## Tests

In `tests/regressions/test_group_restores.py`: `test_agent_that_its_group_forgot_runs_no_handler_twice`.

## Cost

One more byte in a login.
