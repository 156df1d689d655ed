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

None is in the code. A primary that told the next process its last confirmed version could save the claims that it never confirmed,
as under saturation. That cannot save one whose confirmation was in transit.

No fix exists if the consumer is lost with the node. In one history the confirmation is lost. In another it arrives and the handler starts, just before the
machine fails. The restored disk and all hubs are the same in both, and offering the message would run the second history's handler twice.
Only a consumer that survives can tell them apart, which the failed attempt below relied on.

## Tests

Expected to fail. In `crates/sim/tests/scripted/messaging/final_outcomes.rs`:
`claim_whose_confirmation_was_in_transit_survives_a_restore`.

## Cost

None so far.

## Failed attempt

Commit `15d92a09` keeps each agent's open claims in the primary's memory, and a recovered node offers them to their consumers again. A review of
its code rejected it. These findings come from reading, and were not run:

- It can run a handler twice. An open claim names its consumer by a digest whose inputs are all on the node's disk. A thief who attaches with a copy can
  report any finished claim of that consumer as open. The restored owner then offers it to a consumer that has forgotten it.
- In `cloned-identity`, the stolen copy's leases of 5 s end before the owner returns. The commit extends them to 20 s in every copied store, which
  overrides `lease_ms` and has no other reason.
- Any login with the current key stops the agent's claims for 10 s, and an agent in `conflict` never answers a settlement.
- A running handler's message no longer fails at a restore, which `test_restore_neither_stops_a_worker_nor_exceeds_its_concurrency` awaits.

A further attempt could add the node's process id, which the consumer's cursor has and the disk lacks, to that digest. That would cover a restore, but no takeover.

## Remaining

After a node's restore, the messages that it claimed within its last round trip to the hub end as `outcome_unknown`, although no
handler saw them.
