# 6.7 An A2A task continues after a restore

State: partly fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

A task accepted further messages after a restore, if both gateways had restarted, or if its response had an unpaired surrogate.

## Cause

Only the gateways' memory linked an A2A task to its carrier. A response that the strict JSON parser refused named no task.

## Fix

Responses are read one level at a time, so other members can hold any JSON.

For each unfinished task `connect` opens a marker (`a2a/marker.rs`): an empty Zoweave task whose id follows from the A2A task's
id. A restore fails it at the other node. For a task that it does not know, `connect` looks the marker up at its own node, and has
`expose` do so at the other. A state file was rejected: a gateway may have only a URL and a token, and a machine's restore would
roll the file back too.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_restore_fails_a_task_of_restarted_gateways`. In `a2a/rpc.rs`:
`task_state_is_read_whatever_the_other_members_are`. The open case is in `tests/regressions/test_a2a_restores.py`.

## Cost

One more open task at both nodes per unfinished A2A task, and one commit before the response or event that first shows it. A call
on an unknown task makes one lookup at each node.

## Remaining

A task continues if both nodes are restored to backups that predate it and both gateways restart, or if the restore comes after
`--timeout` or after 16,384 later unfinished tasks.

The first case has no fix in the gateways. In one history this agent started the task, and both restores erased that. In the other,
the same restores happened, and a direct client of the A2A agent started the task. Both nodes and both gateways have the same state, and
the agent gives the same answers. The second task must continue (`test_restore_of_a_subscriber_does_not_cancel_the_task`). The other two
cases bound the nodes' open tasks, since a client need never end or read its A2A task.
Any finite bound has this gap: once its marker is
dropped, such a task looks like that of the second history.
