# 57.3 The restore of four cosigners fails the waiting mail of a node that only crashed

State: open

## Found by

An independent model that compared the simulator's exemptions with those of 0.3.

## Symptom

A node and its primary crashed with intact disks, and the backup kept running. The other four cosigners were restored with `hub restore`.
The agent recovered, and a message that no consumer had claimed failed as `outcome_unknown`. Release 0.3 delivers it.
The same holds if the primary and three cosigners other than the backup are restored.

## Cause

A new view needs the trusted logs of a majority. The two intact hubs are none, so the restarted node's entry is not trusted. Release 0.3 needed only the logs of the primary and the backup.

## Fix

None exists for a group that continues without any two members: trusting the intact logs would run a handler twice in [another history](../promises-against-0.3.md#why-573-stays).

## Tests

Expected to fail, in `tests/regressions/test_documented_limits.py`: `test_restore_of_four_cosigners_fails_no_mail_of_a_crashed_node`.

## Cost

None.

## Remaining

If a majority of a group is restored while its primary restarts or is among them, a crashed node recovers and its waiting mail fails, even if the backup's disk is intact.
