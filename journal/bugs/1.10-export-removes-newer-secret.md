# 1.10 `export-secret --remove` deletes a secret that it has not exported

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

If `--replace-secret` ran while the export waited for its passphrase, no copy of the new secret remained, and the agents
could never rotate again.

## Cause

The command read the file before the prompt, and deleted it afterwards without a check.

## Fix

It reads the file after the prompt. It deletes it only under a lock that the node's append takes too, and only if the file
still has exactly the exported secrets. `--replace-secret --secret-file` had the same flaw, and now refuses a file that
changed since it was read.

## Tests

`test_export_includes_a_secret_that_was_added_during_its_prompt` in `tests/regressions/test_secret_files.py`.

## Cost

None.

## Failed attempts and wrong guesses

Locking the directory of a `--secret-file` hung when that was the directory of `zoweave up`, which holds its own lock on it.
The command locks the file instead.
