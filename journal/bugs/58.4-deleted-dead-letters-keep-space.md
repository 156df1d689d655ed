# 58.4 Deleted unverified dead letters block their sender's later mail

State: fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

A sender was restored while 150 MiB of its mail waited for a node with a disk of 100 MiB. 48 messages became dead letters. After their deletion, the others and the sender's new mail stayed at the hub.

## Cause

The row behind an unverified dead letter kept its body and its charge until the message's expiry, by default 24 hours.

## Fix

The deletion removes a superseded copy, and the body of a stranded message. That message's row stays, so a late copy is still delivered once.

## Tests

`test_deleting_unverified_dead_letters_admits_later_mail` in `tests/regressions/test_restored_senders.py`.
In `crates/sim/tests/scripted/messaging/restored_senders.rs`, `late_copy_withdraws_its_dead_letter_and_is_delivered` also deletes dead letters first,
and `dead_letter_is_reported_once_and_deleted_with_its_body` expects one body fewer.

## Cost

If a late copy is refused or withdrawn, the message is reported again, with `payload_damaged`. A message that was claimed or has changed a task keeps its body.
