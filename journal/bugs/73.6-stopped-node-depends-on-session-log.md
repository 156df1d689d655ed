# 73.6 A stopped node recovers if a majority is wiped faster than it copies the session log

State: open

## Symptom

A node stops gracefully. A majority of its group, with the primary, is wiped in turn. Each hub has copied the key logs before the next is wiped, but none has installed the session log.
The node then recovers at its start: its tasks end, and its waiting mail fails. In 0.3 its final version spared it that.

An operator who waits for `/readyz` between two hubs does not cause this, since that waits for the session log.

## Cause

No round writes a final version any more, so only the session log has the last one.

## Why it is open

A final version needs a round for each agent at each stop, whose removal was the purpose of [node sessions](../node-sessions.md). One final record per process would need a new replicated table.

## Tests

`graceful_stop_spares_a_node_the_loss_of_its_groups_session_log` in `crates/sim/tests/scripted/identity/restarts.rs`. It drops the requests for feeds.
`wiping_every_hub_in_turn_while_the_node_is_offline_is_not_a_restore` passes, with 0.5 s between two hubs.
