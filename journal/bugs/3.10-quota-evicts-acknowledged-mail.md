# 3.10 The next hub's quota makes a hub delete acknowledged mail

State: fixed

## Found by

An independent model that tested disks, links and clocks.

## Symptom

The sender's hub deleted 150 of 200 stored messages when the recipient's hub refused them once. The sender was offline.

## Cause

Any refusal but four deleted the stored envelope and told its sender, if that was attached.

## Fix

The hub keeps the envelope after every refusal except `TooLarge`, or `InvalidExpiry` once its own clock agrees. That also covers a
next hub with a wrong clock or an old federation file. The envelope moves to a queue of its own stream, so that one full mailbox
does not stop the sender's mail to others.

## Tests

`crates/sim/tests/scripted/messaging/offline_senders.rs`: `quota_of_the_next_hub_evicts_nothing_and_blocks_no_other_recipient`.

## Cost

Refused envelopes count towards the quotas of the sender's hub until they expire. Each such stream retries one envelope every 2 s.
