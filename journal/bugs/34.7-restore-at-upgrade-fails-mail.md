# 34.7 A restore during the upgrade from 0.1 fails the waiting mail

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

A node's first start with 0.3 used a backup from before its last claim. A message that had never reached the node failed as
`outcome_unknown`. It was delivered if the upgraded node had run once before the restore.

## Cause

0.1 has no session log, so the agent recovers with a missing entry.

## Fix

None is possible without processing a message twice. Take two histories under 0.1, with the same backup. In both, a sender transmits a
message through a tunnel, gets no receipt, and puts a copy into the mailbox after the node has been killed.

1. The tunnel's frame was lost.
2. The frame arrived and the handler ran. The receipt was lost.

0.1 told no hub of a claim, and the restore erases the node's record. So the hubs, the sender and the restored node have the same state
in both. Delivering the copy is right in the first history, and runs the handler again in the second.

The upgrade's runbook says to start the upgraded node before any restore, which gives the session log its entry.

## Tests

Expected to fail: `test_restore_during_the_upgrade_fails_no_waiting_mail` in `tests/regressions/test_runbook_faults.py`. It needs
a build of the earlier release.

## Remaining

If a node of 0.1 is restored before its first start with 0.3, the waiting mail of each agent that acted after the backup fails as
`outcome_unknown`.
