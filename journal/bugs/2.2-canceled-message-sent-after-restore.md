# 2.2 A canceled message is processed after its sender's restore

State: fixed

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
dropped claims, the untransmitted messages of earlier processes fail as `sender_restored`. That applies after a marked restore, and after
any start that follows no graceful stop, since a rollback in place looks like a crash. Only the process that accepted a message reports it as
unprocessed, and not once it is stopping.

A cancellation that no hub has confirmed is answered with `may_have_been_processed`, and the libraries return false. A restore can undo
it: the backup and every hub are then the same as if nobody had canceled.

## Tests

In `crates/sim/tests/scripted/messaging/final_outcomes.rs`: `canceled_message_keeps_its_outcome_after_each_restore`,
`canceled_message_is_not_sent_after_a_restore_with_an_incomplete_session_log`,
`cancellation_survives_a_crash_before_its_confirmation`,
`canceled_message_is_not_sent_after_a_rollback_in_place_with_an_incomplete_session_log`.

## Cost

One entry in the session log for each such failure. A recovery without a complete entry, after a restore or a crash, fails untransmitted messages that
nobody canceled.

## Replaced tests

The simulator's checker accepted `sender_restored` only after a restore of the sender. The counted exemption `PossiblyLostCancellation` now also
accepts it for a plain message whose sender has, since the message's creation, both restarted and recovered without a complete entry.
The old rule and a final cancellation exclude each other, as [19.3](19.3-recovery-fails-untransmitted-messages.md) shows.
