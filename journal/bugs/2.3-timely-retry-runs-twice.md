# 2.3 A restored sender's timely retry runs twice

State: fixed

## Found by

An independent model that reviewed the code.

## Symptom

A retry that was accepted before the first expiry ran again if it arrived after that expiry on the recipient's clock.

## Cause

As in 2.1. The recipient could also have deleted the record.

## Fix

The same key and digest within the first lifetime is a duplicate, whenever it arrives. If the record may be deleted, the
retry fails as `sender_restored`.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`same_key_and_content_before_the_first_expiry_is_a_duplicate_with_or_without_retry`,
`timely_retry_that_arrives_after_the_first_expiry_runs_no_handler`.

## Cost

A recovered sender's `retry` that is in transit for over `max_clock_skew` can fail, if a record of its mail from before
the recovery is deleted meanwhile.
