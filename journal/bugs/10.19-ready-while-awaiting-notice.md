# 10.19 A node is ready although its agents await a notice

State: partly fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After an emergency rotation during a failover, `/readyz` succeeded although the node's only agent could neither send nor
receive.

## Cause

Only `attaching` and `recovering` counted as waiting.

## Fix

A node that has an agent in `awaiting_notice` and no attached one is not ready, and says why.

## Tests

In `crates/sim/tests/scripted/identity`: `node_is_not_ready_while_all_its_agents_await_a_notice`.

## Cost

`node status --wait` on such a node waits for the home hub.

## Remaining

While the home hub is away, `/readyz` still succeeds if one agent is in `awaiting_notice` and another is attached
(`node_is_not_ready_while_one_of_its_agents_awaits_a_notice`). Counting that case is one condition in `agents/status.rs`, but
one agent's emergency rotation or recovery would then take the whole node out of a load balancer until the hub returns.
