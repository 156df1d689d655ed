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

A node that lowers such an expiry, or fails such a message, logs one marker for the whole agent. It expires 7 days after the lower bound of the hubs' time
at the message's creation, so hubs can keep it whatever the node's clock read. A recovered node also sends the message if that marker is absent and the entry cannot have dropped it.

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `restore_fails_no_message_whose_expiry_a_lost_state_has_verified`,
`restore_fails_no_message_whose_expiry_no_state_has_verified`, `canceled_message_with_an_unverified_expiry_is_not_sent_after_a_restore`.
`restore_fails_no_unverified_message_because_another_was_canceled` is the expected failure.

## Cost

One entry in the session log for each such message, up to 1,024.

Each pending message takes one more byte.

## Remaining

An untransmitted message that was accepted before the first hub contact, and whose lifetime and the preceding downtime exceed 7 days, still fails as `restored`
if its agent has failed or lowered another such message, or if the entry is missing or has dropped a claim that expired over 7 days after that downtime began.
