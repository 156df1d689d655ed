# 13.4 A directory from before a move creates a second identity

State: partly fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

After a directory's restore to before `move --all`, the node lacked an agent that it had created at the new hub. Creating it
again gave a second identifier with the same first key.

## Cause

Only the hubs that the journal names were asked for agents. The log that showed the move was discarded when its agent entered
`conflict`.

## Fix

The node stores the hub that such a log names, and asks that hub's cosigners, which needs no invitation.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_directory_from_before_a_move_creates_no_second_identity` (expected to fail if
the agent has moved back).

## Cost

A new table. A node that regains such agents is not ready until `zoweave agent move` has supplied the new hub's invitation.

## Failed attempts and wrong guesses

The first attempt noted the hubs at which an agent could get no link. An agent in `conflict` never asks for one.

## Remaining

After a directory's restore to before a move, creating a later agent's name still yields a second identity if no login has shown
the move: directly after the start, or when none of the restored agents is at that hub.
