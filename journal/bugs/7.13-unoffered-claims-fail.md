# 7.13 A restore fails claims that no handler saw

State: open

## Found by

The lab's scenarios `cloned-identity` and `node-restore`.

## Symptom

They miss their share of delivered messages on busy machines, or with nodes 300 ms from their hub.

## Cause

A claim is offered only after the session log has confirmed it. The next process cannot know whether that confirmation arrived, so
it fails every logged claim. See [the measurements](../inbox-session-log.md#receipts-in-transit).

## Fix

Not attempted yet. A primary that told the next process its last confirmed version could save the claims that it never confirmed,
as under saturation. That cannot save one whose confirmation was in transit.

## Tests

Expected to fail. In `crates/sim/tests/scripted/messaging/final_outcomes.rs`:
`claim_whose_confirmation_was_in_transit_survives_a_restore`.

## Cost

None so far.

## Remaining

After a node's restore, the messages that it claimed within its last round trip to the hub end as `outcome_unknown`, although no
handler saw them.
