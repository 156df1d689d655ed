# 7.1 After a move, a restart selects a revoked invitation, or loses one

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

The node could not join its hub after a restart, and all mail expired. That followed a move back to the first hub, a move
with a revoked invitation, or the replacement of a second hub's invitation.

## Cause

`secrets/invitation` always outranked the journal, and was the only copy of the first hub's invitation. A move took an open
link as proof that its own invitation is valid.

## Fix

- From the first move on, the journal also records each configured invitation. The newest one per hub wins, and replacing the
  file no longer changes the default hub.
- After a refusal, the node tries its other invitations from that hub in turn. That covers older journals, which do not give
  the order.
- A move joins again with its invitation, and returns to the previous one if that fails.

## Tests

`crates/sim/tests/scripted/identity/invitations.rs`.

## Cost

A move with a new invitation makes the node's agents at the new hub log in again. Each refused invitation delays a start by 5
s.
