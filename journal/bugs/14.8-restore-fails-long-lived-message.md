# 14.8 A restore fails a 7-day message although all clocks agree

State: partly fixed

## Found by

An independent model that tested the send identity.

## Symptom

A message that was accepted after downtime, before the first hub contact, failed as `restored`. The fix of 2.12 caused
it.

## Cause

The restored node could not tell whether a lost state had lowered the expiry.

## Fix

A node that finds such an expiry acceptable logs that as a marker. A recovered node that imports the marker sends the
message.

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `restore_fails_no_message_whose_expiry_a_lost_state_has_verified`.
`restore_fails_no_message_whose_expiry_no_state_has_verified` is the expected failure.

## Cost

One entry in the session log for each such message, up to 1,024.

## Remaining

A message that was accepted before the first hub contact, and whose lifetime and the preceding downtime exceed 7 days,
still fails as `restored` if it was not transmitted before the restore, or its marker is beyond the quota or lost.
