# 50.1 A sender's restore silently discards the mail that a hub or an inbox holds

State: fixed

## Found by

Two independent models, which operated a federation and wrote applications.

## Symptom

A sender's node was restored while 1,000 of its messages waited in a mailbox, or 100 in an inbox. None was offered, and there was no dead letter and no event.
Until their expiry the queue reported `waiting_count: 100` with `oldest_age_ms: 0`.

## Cause

The recovery rotates the key. The recipient rejected each copy under the old one, and relied on the sender to seal it again, which had lost it.

## Fix

The sender endorses the mail that had waited for a second. The rest becomes unverified dead letters, and leaves the queue's count. [Superseded mail](../superseded-mail.md) has the design.

## Tests

`crates/sim/tests/scripted/messaging/restored_senders.rs`, `tests/regressions/test_restored_senders.py`, and the simulator's property `NoSilentLoss`.

## Cost

A rejected copy under a superseded key is decrypted and stored. A rotation costs the recipient one more read of that sender's waiting messages.

## Remaining

Mail without a [send record](../endorsements.md) is reported, and not delivered.
