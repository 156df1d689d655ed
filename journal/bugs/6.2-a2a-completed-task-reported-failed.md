# 6.2 A completed A2A task is reported as failed

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

`connect` showed a completed task as failed and withheld its artifacts: when it was read 10 minutes after `--timeout`, after a
timed-out message of a caller whom the agent refuses, after a later restore, and after a node's downtime of 65 s.

## Cause

`connect` took every failure of a carrier as final, although the task may have finished unobserved. It also kept a carrier after
its deadline, and took the node's deletion of that record for a restore. The downtime is bug 5.6.

## Fix

A failure has a certainty (`a2a/failure.rs`). It is final at once only if the task is known to have been unfinished: a client was
streaming it, or the failed message answered its question. Otherwise `connect` asks the agent, at once and at each later call, and
a completed, failed or rejected task keeps its state. Until the agent has shown the task to a failed message's credentials, that
failure applies to no other caller. An ended carrier leaves the registry.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_timed_out_message_does_not_hide_a_completed_task`,
`test_restore_does_not_hide_a_task_that_was_completed_unobserved`. The late read takes 11 minutes and has no test of its own.

## Cost

After a restore, a call on a task that was last seen working waits for the agent. The sender of a failed message is told that the
task failed, and later sees it completed if it had been.
