# 58.8 A restore and an emergency rotation discard mail without a dead letter

State: open

## Found by

The [review of transcripts and superseded mail](../transcript-review.md). The [guarantees](../../docs/guarantees.md#limits) state the exception.

## Symptom

200 messages waited for a stopped node. Their sender was restored to a time before them, and made an emergency rotation, as after a stolen machine. The hub deleted all 200, and the recipient had no dead letter.

## Cause

The node keeps no body under a key that a known emergency has revoked, by [design](../superseded-mail.md#which-rotations-count).

## Tests

`test_lost_mail_is_kept_after_an_emergency_rotation` in `tests/regressions/test_restored_senders.py` is expected to fail.

## Remaining

If a restored sender makes an emergency rotation before its recipient's node has fetched the mail that the restore lost, that mail leaves only `envelope_rejected` events.

Keeping the body whenever the sender's fence is above its key would end this. A known thief could then fill that sender's share for unverified mail, which holds its stream at the hub until an operator deletes the dead letters.
