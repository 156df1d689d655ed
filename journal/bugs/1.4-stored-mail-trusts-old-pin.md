# 1.4 Stored mail is offered under a revoked key after a long stop or a restore

State: fixed

## Found by

An independent model that tested key logs and revocation.

## Symptom

A node that was stopped for a day, or restored from a day-old backup, offered stored mail under a key that had been revoked
meanwhile, with a 23-hour-old notice.

## Cause

The claim compared the message's tip only with the pin. Hubs push a rotation for 12 hours, so the pin stayed behind. The notice's
age was checked only on arrival.

## Fix

`inbox/sender_checks.rs` checks blocks, duplicity, the tip and the notice's age, for each claim, each offer and each effect of a
worker's update. An expired notice is renewed by a lookup, which also brings any later rotation. The message waits meanwhile, and
is offered with the new notice. A poll waits up to 2 s for the lookup even with `wait_ms = 0`; otherwise a consumer that polls
once a day would never get its mail. A full queue that waits for a lookup leaves further mail at the hub.

## Tests

`crates/sim/tests/scripted/messaging/sender_checks.rs`: `rotation_that_hubs_no_longer_push_revokes_a_stored_message`,
`slow_consumer_gets_a_renewed_notice_in_its_first_poll`.

## Cost

One lookup per sender for mail whose notice has expired. Such mail waits while the sender's group issues no notice, or while the
node's clock makes every notice invalid.
