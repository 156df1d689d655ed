# 1.7 A forced move on a rebuilt node forks every log

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

`move --without-old-hub` on a node that was rebuilt from its secret froze its agents, if their first hub had been removed.

## Cause

A discovered agent starts with its inception, which names the removed hub. With no member of that group to ask, the command
alone permitted the move, although another hub had just listed the agent and held its later events.

## Fix

The node stores which hub listed a later sequence number than its log has, and logs in there. A removed group permits nothing
while the log is shorter than that, or while discovery is incomplete.

## Tests

In `crates/sim/tests/scripted/identity`: `forced_move_on_a_rebuilt_node_follows_the_whole_log`.

## Cost

A new table, with a row for each discovered agent that has moved.
