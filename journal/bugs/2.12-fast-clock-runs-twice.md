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
mark ends once the expiry is lowered or acceptable. After a recovery, a marked message fails as `restored`. Messages
that 0.1 or 0.2 accepted keep the earlier rule.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`backup_with_an_expiry_that_was_lowered_runs_no_handler_once_hubs_accept_it`.
`tests/regressions/test_lowered_expiry.py` is the expected failure. It is skipped, in CI too, unless `PREVIOUS_BINARY` names a build of 0.2.
With 0.2 the message was offered twice, and with 0.3 in that role once.

## Cost

One row is written for each new link. A restore can fail an untransmitted message that was accepted before the node had
reached a hub, if its lifetime and the preceding downtime exceed 7 days.

## Remaining

A message that 0.1 or 0.2 accepted under a clock days ahead has no mark. It runs twice if a backup from before the lowering is restored in the week before the wrong expiry.
