# 38.2 A deleted A2A marker hides the later generations

State: fixed

## Found by

An independent model that read the code.

## Symptom

An agent reused a task id, so the second task had the marker of generation 1. Without a record of generation 0, a restarted
`connect` missed a restore that had failed the second task, and the task's end did not close its marker.

## Cause

`find_restore` and `close_marker` stopped at the first `not_found`. The node deletes each marker 10 minutes after its own deadline,
so a later one can outlast it.

## Fix

Both continue with the next generation.

## Tests

`tests/regressions/test_a2a_marker_generations.py`. Its tests open generation 1 through the node's API, and do not wait for a deletion.

## Cost

Each gateway makes 8 queries of its node, instead of 1 or 2, for a task that `connect` does not track. `ListTasks` makes them for
each such unfinished task.
