# 1.8 A retired agent of a removed hub returns on a conflicting log

State: partly fixed

## Found by

An independent model that tested the runbooks.

## Symptom

An agent retired, its hub was removed, and the other hubs and the node were restored one at a time. `move --all
--without-old-hub` then signed a move in place of an earlier event, and the agent resolved as `verified`.

## Cause

A removed group replicates nothing, so restores erase its logs, and the former cosigners then report no later event. The node
ignored the retirement in its own journal.

## Fix

A recorded retirement is final. The node refuses other commands for the agent, and repeats the events up to it. It also makes
no new change at any sequence number that a recorded change or revocation shows to be taken.

## Tests

In `crates/sim/tests/scripted/identity`: `retirement_at_a_removed_hub_survives_a_restore` and
`forced_move_follows_the_emergency_rotations_that_a_removed_group_has_lost`.

## Cost

None.

## Remaining

If a hub is removed with `--abandon-agents`, and all its former cosigners and the node are then restored to before two or
more routine rotations of an abandoned agent, `move --without-old-hub` forks its log, which freezes the agent once a peer
shows the longer one (`forced_move_follows_the_routine_rotations_that_a_removed_group_has_lost`). A fix needs former
cosigners to recover a removed group's logs from each other, and was not attempted.
