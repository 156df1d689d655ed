# 22.7 A node that is rebuilt from its secret file gives a name to the replaced secret's holder

State: fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

The owner and a holder of the replaced secret had both created `carol`. Without its journals, the node attached the other
identifier.

## Cause

The fix of 13.3 deferred only the agents of secrets that the journal revokes.

## Fix

Discovery also defers those of each secret that precedes another in its file.

## Tests

`test_node_without_journals_prefers_the_agents_of_its_newest_secret` in `tests/regressions/test_secret_files.py`.

## Cost

None beyond that of 13.3.
