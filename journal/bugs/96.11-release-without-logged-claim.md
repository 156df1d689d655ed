# 96.11 Two backups process a message whose release was logged without its claim

State: fixed

## Found by

The simulator, with seed 9000097034008. We did not check whether release 0.3 has it.

## Symptom

A node claimed a message, lost that report with its link, and released the claim. It was restored to before the message, and processed it.
It was then restored to the state with the release, and the handler ran again.

## Cause

The session log had the marker `Released`, but not the claim. So the earlier backup took the message for new, and its claim carried no `ClaimedAgain`. The later backup still counted as released.

## Fix

A release reports its claim too. A backup without the release then fails the message as `outcome_unknown`, as it does when the claim's report has arrived.

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `release_whose_claim_was_not_logged_lets_no_two_backups_process_a_message`.
