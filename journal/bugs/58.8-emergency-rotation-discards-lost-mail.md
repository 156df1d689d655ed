# 58.8 A restore and an emergency rotation discard mail without a dead letter

State: fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

200 messages waited for a stopped node. Their sender was restored to a time before them, and made an emergency rotation, as after a stolen machine. The hub deleted all 200, and the recipient had no dead letter.

## Cause

The node kept no body under a key that a known emergency had revoked, so that a thief could fill no share of its disk.

## Fix

It keeps the body after any rotation. Honest hubs take no further mail under a revoked key, so a thief gains only space for what it had sent before, which the inbox would have stored too.
Keeping it only below the sender's fence would not do: the restore can also follow the emergency rotation. The simulator's exemption for this case is gone.

## Tests

`test_lost_mail_is_kept_after_an_emergency_rotation` in `tests/regressions/test_restored_senders.py`, and the two tests with `emergency_rotation` in their
names in `crates/sim/tests/scripted/messaging/restored_senders.rs`. They replace one that required the loss.

## Cost

A thief's waiting mail takes space in that sender's share for unverified mail until it expires.
