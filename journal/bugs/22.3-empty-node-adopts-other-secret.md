# 22.3 After `restore --empty`, a wrong `--secret-file` takes over another node

State: fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

The node adopted the other node's agent and consumed its mail. `agent recover --all` with the right file then succeeded and
regained nothing.

## Cause

A node without active agents accepted any secret, and never read `rotation.tags`. A recovery that selected no agent did not
report a refused secret.

## Fix

A node accepts an unknown secret only if it has no active agent, and neither `rotation.tags` nor the journal names a secret.
`agent recover --all` reports a refused one.

## Tests

`test_emptied_node_accepts_only_its_own_secret` in `tests/regressions/test_secret_files.py`.

## Cost

To give such a directory an unrelated secret, put it in `secrets/rotation.secret`.
