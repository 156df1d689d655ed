# 89.1 Sub-agents and waiting creations stay at a lost hub

State: open

## Found by

The author of [evacuations](../evacuation.md). A [review](../lost-machines-review.md) wrote the tests.

## Symptom

The node moves its other agents. A sub-agent stops once its notice expires, 5 to 6 h after the loss, although it may live for 7 days. An agent whose creation
no primary has accepted waits until the hub returns. One that an acting primary has accepted moves like any other.

## Cause

A move is two rotations, and a sub-agent cannot rotate. An inception names its hub, and a move needs the old group to store it.

## Fix

None. Sub-agents need moves, which must then survive a restore although nothing recovers a sub-agent. A waiting creation could start again with another identifier,
but the node cannot know that the lost hub has never published the first.

## Tests

Expected to fail, in `crates/sim/tests/scripted/identity/evacuations.rs`: `sub_agent_outlives_its_hub` and `creation_that_waits_for_a_lost_hub_completes_at_the_fallback_hub`.

## Remaining

Create the sub-agent again after the alert `evacuation`. Create the waiting agent under another name.
