# 13.3 A holder of the replaced secret displaces an agent at a restore

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

After `--replace-secret`, both the owner and a copy with the old secret created `carol`. After the owner's restore, that name
had the copy's identifier.

## Cause

The node adopted agents in the order of the hub's answers, and kept the first of each name.

## Fix

Agents that are listed under a revoked secret are adopted only after that hub and the default hub have listed those of the valid
secrets.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_revoked_secret_displaces_no_agent`.

## Cost

Those agents are regained after the other lists.
