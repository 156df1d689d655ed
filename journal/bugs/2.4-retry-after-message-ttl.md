# 2.4 A retry runs twice if its lifetime exceeds message_ttl

State: fixed

## Found by

An independent model that reviewed the code.

## Symptom

After both nodes' restores and over 32,768 later claims, a retry later than `message_ttl` after the recovery ran again.

## Cause

The sender marked retries only for `message_ttl`, although each call chooses its own lifetime.

## Fix

It marks them for the maximum lifetime of 7 days.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`: `retry_after_message_ttl_and_both_restores_runs_no_handler`.

## Cost

The remaining case of 2.11 lasts for 7 days of run time after a recovery, instead of `message_ttl`.
