# 7.13 A restore fails claims that no handler saw

State: partly fixed

## Found by

The lab's scenarios `cloned-identity` and `node-restore`.

## Symptom

They miss their share of delivered messages on busy machines, or with nodes 300 ms from their hub.

## Cause

A claim is offered only after the session log has confirmed it. The next process cannot know whether that confirmation arrived, so
it failed every logged claim. See [the measurements](../inbox-session-log.md#receipts-in-transit).

## Fix

The consumer knows, and remembers each message until a hub has confirmed the end of its claim. So the primary keeps each agent's
[open claims](../../docs/protocol/session-log.md#open-claims), and a recovered node returns them to their consumers, as after a crash.

A takeover needs two more rules, since a clone's consumers never reach the winner. A process whose mailbox is contested claims nothing
for 10 s, so its claims drain first. A copied store keeps the claims of an absent consumer for at least 20 s, so that the owner can still resume them.

The remedy that the measurements suggested, a primary that names its last confirmed version, was not built. It cannot save a claim whose
confirmation was in transit, nor one whose acknowledgement was.

## Tests

`crates/sim/tests/scripted/messaging/resumed_claims.rs`, `claim_whose_confirmation_was_in_transit_survives_a_restore` in `final_outcomes.rs`,
and `tests/regressions/test_resumed_claims.py`, which adds 300 ms with proxies.

## Cost

50 bytes in reports and four hashes for each message, and up to 65,536 open claims in a primary's memory. No row or sync is added.
A dead consumer's claims fail 500 ms later after a recovery. A contest delays an agent without its rotation secret by 10 s, once for each attach.
A stream waits for its sender to resend a message whose claim may be resumed.
An agent in `conflict` answers settlements with `unconfirmed`, since a consumer that forgot a message could get it again after a takeover.

## Failed attempts and wrong guesses

Waiting 3 s for a claim's consumer delayed the mail behind a dead consumer's claim for longer than an existing test allows.
The first version let a successor skip a missing message with an open claim, and 3 of 600 seeds then resumed that claim out of order.

## Replaced tests

`claim_that_is_newer_than_the_backup_becomes_a_dead_letter` asserted that a running handler's message fails. Its consumer now dies at the restore.
The assertions are unchanged.

## Remaining

A claim that no handler saw still ends as `outcome_unknown` if it belongs to a task or is stored in the backup itself, if the primary changes or restarts
before the recovery, or if its consumer does not poll with its cursor within 500 ms of the import.
`unoffered_claims_survive_a_restore_and_a_restart_of_the_primary` is the expected failure.
