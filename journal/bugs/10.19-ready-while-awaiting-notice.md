# 10.19 A node is ready although its agents await a notice

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After an emergency rotation during a failover, `/readyz` succeeded although the node's only agent could neither send nor
receive.

## Cause

Only `attaching` and `recovering` counted as waiting.

## Fix

A node that has any agent in `awaiting_notice` is not ready, and says why.

## Tests

In `crates/sim/tests/scripted/identity`: `node_is_not_ready_while_all_its_agents_await_a_notice` and `node_is_not_ready_while_one_of_its_agents_awaits_a_notice`.

## Cost

`node status --wait` on such a node waits for the home hub.

A load balancer that uses `/readyz` drops the whole node for that long, unless the agent moves.
