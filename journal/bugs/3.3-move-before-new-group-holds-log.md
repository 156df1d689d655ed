# 3.3 A move is signed before the new group holds the log

State: fixed

## Found by

An independent model that tested key logs, revocation and moves.

## Symptom

During a move to a hub outside the old group, first messages failed as `unknown_recipient`. If that hub crashed, the agent could
neither fail over, rotate nor move.

## Cause

The log named the new hub from the signature on, but its group got the agent only at the first login there.

## Fix

The node first logs in at the new hub with `PrepareMove` and the first page of the log, and requests the rotation only after a round
has stored that (`identity/move_preparations.rs`). Members take later events of a log that they hold from anyone. The preparation is
separate from the pending rotation, so it never delays an emergency rotation. If the link closes first, the move fails as `unavailable`, unsigned.

## Tests

`crates/sim/tests/scripted/identity/move_preparations.rs`.

## Cost

One more login and round per moved agent. A move that fails after its preparation leaves an unused entry in the new group.

## Failed attempts and wrong guesses

The old hub's receipts reach the new hub after the prepared log, and it took a recovery rotation that gained a receipt for a new one, so it raised a
false `restored`. The audit found it. Only a rotation that names the group's hub counts now, as `new_hub_raises_no_alert_for_a_restore_before_the_move` shows.

## Replaced tests

- `key_that_was_revoked_before_the_first_attach_at_the_new_hub_gets_no_notice` and `back_up_during_change` blocked all logins. They now pass the preparation. The assertions are the same.
- `whole_node_leaves_a_dead_hub_as_a_recovery` relied on the move outrunning the failover. With the extra round the acting primary clears the agent
  first, and no recovery is needed. The test now prevents the failover, and keeps its assertions.
