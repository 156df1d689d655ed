# 2.12 A message from a clock that was days ahead runs twice

State: partly fixed

## Found by

The project's own analysis of wrong clocks.

## Symptom

A message's refused expiry was lowered, and it was processed. A backup that was restored once hubs accepted the original
expiry sent it again, after the recipient had deleted its record.

## Cause

A recovered sender failed the message only if hubs still refused its expiry.

## Fix

The node stores its latest reading of a hub's clock, and marks a message whose expiry is too late by that reading. The
mark ends once the expiry is lowered or acceptable. After a recovery, a marked message fails as `restored`.

For a message that 0.2 accepted, the run time at its creation stands for that reading. A row of 0.1 has only its expiry, which is the same
whether a fast clock wrote it, or a right one a week later. Only the first may have been lowered, and the second must be sent.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`backup_with_an_expiry_that_was_lowered_runs_no_handler_once_hubs_accept_it`.
`tests/regressions/test_lowered_expiry.py` upgrades a build of 0.2.
There are also `message_of_format_2_shows_a_clock_that_was_ahead` in `crates/node/src/messaging/outbox/clock_correction.rs`, and the
expected failure `message_of_format_1_shows_a_clock_that_was_ahead`.

## Cost

One row is written for each new link. A restore can fail an untransmitted message that was accepted before the node had
reached a hub, if its lifetime and the preceding downtime exceed 7 days.

A recovery fails a message of 0.2 as `restored` if its lifetime and all earlier downtime of its node exceed 7 days.

## Remaining

A message that 0.1 accepted under a clock days ahead has no mark, and neither has one of 0.2 whose clock was as far ahead when its store was created. It runs twice if a backup from before the lowering is restored in the week before the wrong expiry.

With any release, a backup from before the lowering fails the message as `restored`, even if it still waits at its recipient. A model that reviewed the documents named this case.
No fix was tried. It needs each lowered expiry in the session log, so that the recovered sender can repeat it; today one marker stands for all.
`test_backup_from_before_a_clock_correction_fails_no_message` in `tests/regressions/test_documented_limits.py` is expected to fail.
