# 54.3 A node's readiness does not say whether it serves mail

State: fixed

## Found by

Two independent models, with a case from a public report of a similar system, and with a standby copy of a node.

## Symptom

One creation during a failover failed `/readyz`, although all mail flowed. A copy with every agent in `conflict` passed it.

## Cause

One flag answered two questions. `node status --wait` asks whether anything is still in progress, and a load balancer whether the node is of use.
The fix of 10.19 chose the first.

## Fix

`is_settled` answers the first, and `ready` the second: the node is connected and some agent is attached. Until it has first been ready, a process also
waits for the logins that have no known obstacle, so that a rolling restart does not continue early.

Exempting only agents that have never attached was rejected. One emergency rotation during a failover, one agent of a dead second hub, or the
paced logins of idle agents after a view change would still have removed a working node.

## Tests

In `crates/sim/tests/scripted/identity/commands.rs`: `pending_creation_leaves_the_node_ready_also_after_a_restart`, `clone_without_a_usable_agent_is_not_ready`,
`only_the_logins_after_a_start_delay_readiness`, `node_is_ready_but_not_settled_while_one_of_its_agents_awaits_a_notice`.

## Cost

A node with one working agent and many blocked ones is ready. `node_agents{state}` and its alert rule report those. A node whose agents all need
`agent recover` must be addressed directly, and a script that waits for its `/readyz` times out.
