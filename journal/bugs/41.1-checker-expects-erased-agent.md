# 41.1 The simulator expects an agent that no store has

State: fixed

## Found by

The simulator, with seeds 410000765 and 410003716 at `d19ebc0c`.

## Symptom

`Progress violated: agent0 is None after 199s without faults`. The node had no agent of that name.

## Cause

The check was wrong. Both seeds empty the disks of the agent's node and of all hubs, two or three, with no attach in between. An agent's name is stored
only at its node and, encrypted, in its registration. So no process knew it, and the node was in the same state as one that never had the agent.

The driver once skipped the progress check of every agent whose node and group were restored. When that exemption was narrowed, this case was overlooked.

## Fix

The driver does what an operator must: it creates the name again. It does so only if the history shows a restore of the node to before the creation, and
a loss of the group with no attach in between, and if neither the node's disk has the agent nor any hub's disk its registration.

No check is skipped. The agent must attach and exchange messages like the others, and each agent must now also have its original identifier.
A sweep counts the case as `AgentLostByAllStores`.

## Tests

`node_and_checker_agree_on_the_restores_that_erase_an_agent` in `crates/sim/tests/scripted/identity/group_restores.rs`. If the node or a single hub keeps
its disk, the agent returns without a command.

## Cost

None. Hubs and nodes behave as before.

## Failed attempts and wrong guesses

Recording each name in the node's journal, which survives these restores, was not tried. It would have to avoid giving a rotated agent its first key
again ([4.4](4.4-group-restore-revives-revoked-key.md)).
