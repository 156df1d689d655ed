# 86.4 A command of root executes a file that the service can write

State: fixed

## Symptom

A compromised hub or node writes `upgrade/schedule.json` and `upgrade/zoweave` into its directory, at any time. The next `sudo zoweave hub status DIRECTORY` executes that file as root.

## Cause

Commands are forwarded to the previous binary whenever a schedule exists. Only `upgrade schedule` and `upgrade postpone` checked the owner.

## Fix

A command or `run` executes the previous binary only as the directory's owner. If that is root, the caller must own `upgrade`.

## Tests

`test_root_runs_no_binary_that_the_service_could_write` in `tests/regressions/test_scheduled_upgrade.py`, which needs root.

## Cost

From `upgrade schedule` until the switch, a script that ran as root must run as the service's user.
