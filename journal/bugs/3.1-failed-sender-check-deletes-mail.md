# 3.1 A passing failure of the sender check deletes an offline sender's mail

State: fixed

## Found by

An independent model that tested disks, links and clocks.

## Symptom

A recipient discarded its mailbox if the sender's hub was restarting while the mail was older than `notice_ttl`, or if its own
clock was 10 minutes behind for 5 s.

## Cause

Every rejected envelope was answered with `Accepted`, which deletes it at the hub. The sender was asked for a new copy, but was
offline.

## Fix

A rejection that can pass (a notice whose time is out of range, a failed lookup, a full account for pins, an unknown federation
version) is answered with the new refusal `SenderUnverified`. The hub keeps the envelope and retries it. Such receipts stay
unanswered and are checked again, since a refusal would stop all receipts from that hub. A hub also deleted an envelope after any
read error; it now does so only for damage.

## Tests

`crates/sim/tests/scripted/messaging/offline_senders.rs`: `old_mail_survives_a_failed_renewal_of_its_notice`,
`old_receipts_survive_a_failed_renewal_of_their_notice`, `mail_survives_a_slow_clock_of_its_recipient`.

## Cost

An envelope whose sender never becomes verifiable is retried every 2 s until it expires, and holds up its own stream. A new
refusal on the wire.
