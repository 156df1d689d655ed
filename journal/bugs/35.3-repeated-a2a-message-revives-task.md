# 35.3 A repeated A2A message revives a task that a restore has failed

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

The agent's node was restored, and `connect` restarted. The client repeated its first message with the same `messageId`, and the
agent returned the same task. `GetTask` then showed it as unfinished. Without the repetition it shows `peer_restored`.

## Cause

The fix of 21.5 keeps each task's first `messageId` only in memory. A restarted connector takes the repetition for a new task, and
opens the next generation's marker, which hides the failed one.

## Fix

There was no time to attempt one. Store a digest of the `messageId` with the marker.

## Tests

In `tests/regressions/test_task_identity.py`, expected to fail:
`test_repeated_a2a_message_does_not_revive_a_restored_task`.

## Cost

None.

## Remaining

An A2A task continues after a restore if `connect` has restarted, its client repeats the first message, and the agent answers with the same task.
