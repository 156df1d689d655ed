# 87.4 A former signing key can end an agent's delegations

State: open

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

A thief of an old backup shows a hub the event of that backup's key, with the statement `emergency`. Nodes that get this statement refuse all delegations issued before that event, until
they are issued again. By the same rule, channels then show the agent's earlier posts as unverified.

## Cause

An event's own signing key signs its statement, the highest reason wins, and nothing closes that choice once the key is replaced.

## Possible fix

Let the next event seal its predecessor's reason. A restored node must then sign the same next event again, so an emergency would need a journal entry first, which delays
each revocation of a key. Ignoring old statements instead would revive delegations after an emergency that no sealed revocation follows.

## Tests

`crates/sim/tests/scripted/messaging/delegation/dishonest_parties.rs`: `thief_of_a_former_signing_key_cannot_end_a_delegation`.
