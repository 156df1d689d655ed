# 7.2 After a move or a retirement, the node never becomes ready

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

Once its first hub was removed, a node that had moved its agents by name was never ready. A restored node left a retired
agent in `attaching`. A node that was rebuilt from its secret did not recover a moved agent.

## Cause

Discovery waited for the removed hub. Only that hub could report the retirement. A discovered agent logged in at the hub of
its inception, for which the rebuilt node has no invitation.

## Fix

For a removed hub, discovery asks its former cosigners and each hub that the node has moved an agent to. An agent whose log
names a hub that the node cannot join logs in where it was listed. A recorded retirement is repeated from the secret, or
fetched from the former cosigners. Creating an agent at a removed hub is an error that names `agent move --all`.

## Tests

In `crates/sim/tests/scripted/identity`: `node_whose_agents_left_a_removed_hub_by_name_is_ready_and_regains_them`,
`retirement_at_a_removed_hub_survives_a_restore` and `secret_alone_recovers_an_agent_that_has_moved`.

## Cost

Until `move --all` selects another default hub, each start needs answers from `r` of the removed hub's former cosigners to
become ready.
