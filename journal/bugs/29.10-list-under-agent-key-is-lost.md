# 29.10 A rebuilt node misses the access list that it wrote under an agent's key

State: fixed

## Found by

An independent model that tested upgrades, keys and the operator's tools.

## Symptom

A node of 0.1 with its secret off the host was upgraded, and blocked a sender. A node that was rebuilt from the secret admitted
that sender.

## Cause

Without the secret, the list's key derives from an agent's keys. The rebuilt node derives its key from the secret, and reads no
other list.

## Fix

Without the secret, that agent cannot rotate. So a rebuilt or restored node reads the list of the keys that the recovery of its agent with
the lowest id replaces (`contacts/agent_list.rs`). It stores that key with the recovery, withholds messages until a majority of the group
has answered, and ignores the list if it is revoked. A node without a secret no longer derives its key from a retired agent, which never recovers.

## Tests

`test_rebuilt_node_regains_the_blocks_from_after_the_upgrade` in `tests/regressions/test_upgraded_secrets.py`, which needs a build of 0.1.
`rebuilt_node_reads_the_list_of_an_agents_keys` in `crates/sim/tests/scripted/access_lists.rs`.

## Cost

One row, and a few more reads in a store's first recovery. Agents that are regained before that agent can receive messages before its list applies.
