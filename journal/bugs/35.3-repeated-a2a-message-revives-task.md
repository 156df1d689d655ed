# 35.3 A repeated A2A message revives a task that a restore has failed

State: partly fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

The agent's node was restored, and `connect` restarted. The client repeated its first message with the same `messageId`, and the
agent returned the same task. `GetTask` then showed it as unfinished. Without the repetition it shows `peer_restored`.

## Cause

The fix of 21.5 keeps each task's first `messageId` only in memory. A restarted connector takes the repetition for a new task, and
opens the next generation's marker, which hides the failed one.

## Fix

The marker's payload is the digest of the first `messageId`, so its idempotency key conflicts for any other message. If the key
matches a marker that a restore has failed, the connector opens no further generation, and records the failure.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_repeated_a2a_message_does_not_revive_a_restored_task`.

## Cost

One more query of the local node for each earlier marker of a reused task id.

## Remaining

An A2A task can continue after a restore if its agent has reused its id within `--timeout`, `connect` has restarted, and its client repeats the first message.
No marker then matches the digest: the task shares an earlier task's open marker, or an earlier generation has expired and is
used first. This follows from the code. There was no time for a test or a fix.

The response to the repetition itself shows the agent's state. The failure shows from the next call on.

If the connector's own node is restored to before the marker, a repeated first message, or a new task with the same id, shows as unfinished, and as failed with `restored` once the gateways restart. An independent model saw that.
`test_a2a_task_keeps_its_state_when_a_restored_nodes_connector_restarts` in the same file shows it for the repeated message, and is expected to fail.
