# 2.2 A canceled message is processed after its sender's restore

State: partly fixed

## Found by

Independent models that checked clients' requests under faults and tested the node's HTTP API.

## Symptom

A message failed as `canceled` without `may_have_been_processed`. A backup had it as pending, and sent it beside its
replacement.

## Cause

The failure was stored only in the node.

## Fix

The node reports the failure to the session log as a marker, in the version that the answer awaits, and stores it for
complete reports and crashes. A recovered node gives the message the same failure. If the entry is missing or has
dropped claims, the untransmitted messages of a marked restore fail as `sender_restored`.

## Tests

In `crates/sim/tests/scripted/messaging/final_outcomes.rs`: `canceled_message_keeps_its_outcome_after_each_restore`,
`canceled_message_is_not_sent_after_a_restore_with_an_incomplete_session_log`,
`cancellation_survives_a_crash_before_its_confirmation`.
`canceled_message_is_not_sent_after_a_rollback_in_place_with_an_incomplete_session_log` is the expected failure.

## Cost

One entry in the session log for each such failure. A restore without a complete entry fails untransmitted messages that
nobody canceled.

## Remaining

A canceled message is still sent if its node is rolled back in place and the session log has also lost or dropped the
marker, because the node cannot tell that from a recovery with an intact disk.
