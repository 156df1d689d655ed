# 29.6 An upgraded node does not write the list of a secret that 0.2 replaced

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

A token was revoked after the upgrade, and worked again in a directory from before 0.2 had replaced the secret.

## Cause

`update_key` stores the former keys only when the current key changes, and the upgrade does not change it.

## Fix

The node adds the former keys that its secrets imply even if the current key stays.

## Tests

`test_upgraded_node_writes_the_list_of_a_replaced_secret` in `tests/regressions/test_upgraded_secrets.py`. It
needs a build of the earlier release.

## Cost

With the secret off the host, that happens only when a command supplies it.
