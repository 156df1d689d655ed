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

Such an agent counts as waiting. In 0.3, one waiting agent made the node unready. That caused [54.3](54.3-readiness-ignores-mail.md), which has the present rule.

## Tests

In `crates/sim/tests/scripted/identity`: `node_is_not_ready_while_all_its_agents_await_a_notice`.

## Cost

`node status --wait` on such a node waits for the home hub.
