# 1.2 A restore repeats a replacement of the secret, or a move, that was since superseded

State: fixed

## Found by

An independent model that tested key logs, revocations, clones and moves.

## Symptom

Restoring a backup from between the two events of a change made the node sign that change again. Agents returned to a secret
that had leaked and was replaced, or to a hub that they had left.

## Cause

At its start the node turned the journal's entry for the stored tip's successor into a request to make that change. The
request survived the discovery that the log already had the event.

## Fix

The planner derives what the journal requires from the latest verified tip each time (`identity/keys/revocations.rs`), and
keeps that apart from what the process was asked for. Later events discard it. A revoked secret is refused as a successor and
for new agents.

## Tests

In `crates/sim/tests/scripted/identity`: `backup_from_during_a_replacement_does_not_revert_a_later_one` and
`backup_from_during_a_move_does_not_revert_a_later_one`.

## Cost

A few hash lookups each time an agent is planned.
