# 33.6 An expired imported claim fails a new message with `retry`

State: open

## Found by

An independent model that tested clients' requests under faults.

## Symptom

Both agents had recovered earlier, with complete entries. An idempotency key was used again after its message's expiry, for other content.
The call had `retry`, because its first attempt met a stopped node. No restore followed, and the message failed as `outcome_unknown`.

## Cause

`is_of_earlier_message` in the sessions' `may_have_lost_claim` is false for any send with `may_repeat_lost_send`, which every `retry` has for
7 days after a recovery. The recipient's own record had the claim's expiry and another digest, so `compare_sends` had found a new message.

## Fix

None was attempted. Ignore an imported claim that expires no later than a record which this send replaces.

## Tests

In `tests/regressions/test_expired_imports.py`, expected to fail with `retry`: `test_expired_imported_claim_fails_no_message_with_other_content`.

## Cost

None.

## Remaining

For 7 days after a sender's recovery, its `retry` with an expired idempotency key and new content fails as `outcome_unknown` while a recovered recipient keeps that key's imported claim.
