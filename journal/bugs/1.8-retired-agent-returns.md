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

Each other rotation adds its sequence number to `revocation.journal`, in the background.

## Tests

In `crates/sim/tests/scripted/identity`: `retirement_at_a_removed_hub_survives_a_restore`,
`forced_move_follows_the_emergency_rotations_that_a_removed_group_has_lost` and
`forced_move_follows_the_routine_rotations_that_a_removed_group_has_lost`.

## Cost

A journal line of about 100 bytes for each rotation, and a sync for each batch of them.

## Failed attempts and wrong guesses

The first attempt recorded a log's length only when the node learned of its hub's removal. That still failed the test, presumably because the node was
restored before it had fetched that version.

## Remaining

If a hub is removed with `--abandon-agents`, and all its former cosigners and the node's whole directory, `secrets/` included, are then restored to before two or
more rotations of an abandoned agent, `move --without-old-hub` forks its log (`forced_move_follows_the_rotations_that_the_journal_has_lost_too`).

In history A, the node and the cosigners are backed up at time T, the hub is removed, and they are restored. In B, the agent also rotates twice after T, and the broadcast's retention passes.
The node's directory and the disks of all remaining hubs are then equal. In A the move must succeed, and the same events fork the log in B. No fixed number of ordinary rotations before the move helps,
since B can have more. Only a peer's pin or the operator knows more, and a peer need never connect.

The proof does not cover the time in which hubs outside the group still retain the rotations' bulletins. The node does not ask them, and there was no time to try that.
