# 62.1 A node with a new invitation from a drained hub gets no tickets

State: fixed

## Found by

The simulator, with a drain seed.

## Symptom

A node is given another invitation of its home hub while that is drained, and while it has no link to the acting primary. Its agents then stay `attaching`.

## Cause

The standby link to the home hub had joined with the former invitation, and became the first link. The hub issued tickets for that invitation, which the node
cannot use, and it never asked again.

## Fix

A new invitation also replaces that standby link. Tickets for another invitation close their link, which covers a move that is cancelled.

## Tests

`new_invitation_from_a_drained_hub_gets_tickets` in `crates/sim/tests/scripted/identity/invitations.rs`.
