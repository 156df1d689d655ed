# 33.6 An expired imported claim fails a new message with `retry`

State: partly fixed

## Found by

An independent model that tested clients' requests under faults.

## Symptom

Both agents had recovered earlier, with complete entries. An idempotency key was used again after its message's expiry, for other content.
The call had `retry`, because its first attempt met a stopped node. No restore followed, and the message failed as `outcome_unknown`.

## Cause

`is_of_earlier_message` in the sessions' `may_have_lost_claim` is false for any send with `may_repeat_lost_send`, which every `retry` has for
7 days after a recovery. The recipient's own record had the claim's expiry and another digest, so `compare_sends` had found a new message.

## Fix

A send that replaces the record of a delivered, expired message with another digest also deletes the imported claim with that record's
expiry (`delete_superseded_import`). The node then knows as much as one that was never restored. Ignoring every import up to the record's
expiry would be wrong: a backup can fail a message as expired and unprocessed that a lost state has processed, and its retry would run twice.

## Tests

In `tests/regressions/test_expired_imports.py`: `test_expired_imported_claim_fails_no_message_with_other_content`.
The expected failure is in `tests/regressions/test_imports_without_records.py`.

## Cost

None.

## Remaining

For 7 days after a sender's recovery, its `retry` with an expired idempotency key and new content fails as `outcome_unknown` if a recovered recipient has that key's imported claim and no record of its delivery.

The restore may have erased that record, or it may have been pruned. A logged claim has no content digest, so the recipient's state is
then the same whether the first message had this content or another. Processing the send would run a late retry twice.
