# 29.7 After `restore --empty`, an upgraded node accepts another node's secret

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

0.2 had exported and removed the secret. A wrong `--secret-file` took over another node's agent, and the right file was then
refused.

## Cause

The fix of 22.3 relies on `rotation.tags`, which only 0.3's `export-secret --remove` writes.

## Fix

A node that starts with agents, but with neither a secret nor `rotation.tags`, writes its agents' tags there.

## Tests

`test_upgraded_and_emptied_node_accepts_only_its_own_secret` in `tests/regressions/test_upgraded_secrets.py`.
It needs a build of the earlier release.
