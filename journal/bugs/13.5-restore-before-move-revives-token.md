# 13.5 A directory from before a move revives a revoked token

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

With disjoint groups, a token that was revoked after the move listed dead letters and set rules.

## Cause

The former hub's access list cleared the restore mark, although only the new group had the revocation.

## Fix

The mark stays until the agents have attached, or for 30 s. If a login shows a move, it stays until the node has the new hub's
list.

The list now also names each hub that the node has joined. Such a hub without an invitation, from the list or from a login, counts as a restore, also
after a rollback in place. The node reads that group's list [without an invitation](18.1-moved-agent-restricts-tokens.md), and named tokens neither send
nor consume until then. The default token, and the time before any hub has named the move, are [3.6](3.6-restore-revives-access.md).

## Tests

`tests/regressions/test_restored_nodes.py`: `test_directory_from_before_a_move_revives_no_token`. It was rewritten with the second fix, and an independent model found it as strict.

## Cost

Valid named tokens get `unavailable` for the restricted calls for that long too.
