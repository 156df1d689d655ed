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

The access list also names each hub that the node has joined, and creations wait for that list from
[a majority of the group](13.6-failover-block-lost.md). No login is needed then, and the old hub may be restored too.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_directory_from_before_a_move_creates_no_second_identity` and
`test_move_that_the_old_hub_lost_creates_no_second_identity`.
`test_move_that_the_old_group_lost_creates_no_second_identity` is expected to fail.

## Cost

A new table. A node that regains such agents is not ready until `zoweave agent move` has supplied the new hub's invitation.

## Failed attempts and wrong guesses

The first attempt noted the hubs at which an agent could get no link. An agent in `conflict` never asks for one.

## Remaining

After a directory's restore to before a move, creating a later agent's name yields a second identity if most of the old group was restored to
before the move too, and no login has shown it.

In history A, the node and its group are restored to time T, and another hub is down for good. In B, the node has also moved to that hub after T and created an agent, and the new hub's cosigners
are among the restored ones. All running processes have equal disks. In A the creation must succeed, and in B it must not. The expected failure is history B.

The proof does not cover a new group that is intact and reachable. After a group restore, a node could ask every group for its agents before it creates one. That would show its owner tag to all hubs,
and have every node of the group dial each of them. There was no time to try it.
