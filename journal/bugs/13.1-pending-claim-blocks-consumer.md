# 13.1 A stored claim whose sender has no notice stops a consumer

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

A poll's response was lost, and the sender's home hub stayed down beyond `notice_ttl`. A consumer with `max_in_flight = 1` then
got nothing from any sender.

## Cause

The fix of 1.5 checks the sender at every offer, but freed the claim's slot only if the check failed, and not while it was
pending.

## Fix

A claim with a pending check occupies no slot, and neither do the stored claims of that sender behind it. They are offered in
order once the notice arrives. Their expiry does not end them: a check is also pending during each ordinary lookup, and the
consumer may have processed them.

## Tests

`crates/sim/tests/scripted/messaging/sender_checks.rs`: `stored_claims_without_a_current_notice_occupy_no_slot`.

## Cost

Messages that cannot be claimed ahead wait for no slot, so a consumer can exceed `max_in_flight` by the number of claims that
were withheld.
