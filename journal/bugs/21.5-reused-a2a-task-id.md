# 21.5 A new A2A task with a reused id is reported as failed

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

`SendMessage` and `GetTask` said failed, and the agent had completed the task.

## Cause

The connector's registry and its markers identify a task by its id alone.

## Fix

A message without `taskId` starts a new task, so `connect` forgets how an earlier task with the resulting id ended. It keeps that
record if the `messageId` is the one that started the earlier task, since A2A lets an agent deduplicate. If the id's marker has ended,
the new task opens the marker of the next generation, and a lookup takes the latest one.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_new_task_with_the_id_of_a_failed_one_completes`,
`test_new_task_with_a_reused_id_has_its_own_marker`.

The second failed 4 of 30 runs at first. Its restore could interrupt the first call, whereupon the exposer rightly canceled that task, and with it
the mock agent's next task of the same id. It now stops the exposer for that restore, and passed 30 of 30 with the same assertions.

## Cost

A call on an unknown task makes one more lookup at each node.
