# 10.10 A restore fails messages that were released before the backup

State: partly fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

Released messages that no consumer claimed again failed as `outcome_unknown`.

## Cause

The session log recorded no release.

## Fix

An attached agent logs each numbered release, and each claim that follows one. An imported claim does not fail a message
whose latest stored release is logged without a later claim or failure.

A detached agent logs its releases at its next attach, unless it recovers first. Another state may have claimed the message in that case.

Each release needs entries of its own, so a bounded entry needs a limit. A higher one than 8 would let fewer messages use up the agent's quota.

## Tests

In `crates/sim/tests/scripted/messaging/dead_letters.rs`:
`message_that_was_released_before_the_backup_fails_only_if_it_was_claimed_again`.
`tests/regressions/test_released_messages.py` has the expected failure for a ninth release. Its case of a detached agent called `release`,
which such an agent never applies. It now closes the consumer, as does `release_of_a_detached_agent_counts_only_if_no_recovery_follows` in `markers.rs`.

## Cost

Up to two entries in the session log for each release.

## Remaining

A restore still fails a released message as `outcome_unknown` if that release was not logged: it followed the message's eighth, its process did not attach afterwards, or it exceeded the agent's quota of 1,024 markers.

A claim that carried its attempt's number could replace the markers, and so remove both limits. That changes the session log's entries, and was not attempted, for lack of time.
