# 93.7 A command of root executes the service's file in a directory that root owns

State: fixed

## Found by

A model's [review](../release-review.md) of the fix of [86.4](86.4-root-runs-services-binary.md).

## Symptom

Root owns a server's directory, and the service's group can write it. The service renames another such directory to `upgrade`, and puts a schedule and a program there. Root's next command executes that program.

## Cause

The check trusted any `upgrade` that root owns.

## Fix

Root forwards no command from a directory that its group or others can write.

## Cost

A server that runs as root in such a directory needs `chmod go-w` for its commands until the switch. `run` is not checked, since a refusal would stop that server; root should not start a server that otherwise runs as another user.

## Tests

`test_root_runs_no_binary_in_its_directory_that_a_group_can_write` in `tests/regressions/test_scheduled_upgrade.py`, which needs root. It writes the program in place of the rename.
