# 29.10 A rebuilt node misses the access list that it wrote under an agent's key

State: open

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

A node of 0.1 with its secret off the host was upgraded, and blocked a sender. A node that was rebuilt from the secret admitted
that sender.

## Cause

Without the secret, the list's key derives from an agent's keys. The rebuilt node derives its key from the secret, and reads no
other list.

## Fix

None was attempted. A rebuilt node could also read the lists of the keys with which it regains its agents.

## Tests

Expected to fail: `test_rebuilt_node_regains_the_blocks_from_after_the_upgrade` in `tests/regressions/test_upgraded_secrets.py`.
It needs a build of the earlier release.

## Remaining

If a node of 0.1 was upgraded with its secret off the host, and no command has supplied the secret since, a node that is rebuilt
from the secret alone lacks its access rules.
