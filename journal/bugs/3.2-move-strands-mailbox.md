# 3.2 A move leaves an offline sender's mail at the old hub

State: fixed

## Found by

An independent model that tested key logs, revocation and moves.

## Symptom

Without any fault, 4,887 of 5,000 messages expired at the old hub while their recipient was attached at the new one.

## Cause

Only the sender could direct a message to the new hub, by sealing it again.

## Fix

The old group's primary forwards the mailbox, and later arrivals, to the home hub that the log names. The transfer's new
`redirect` replaces the signed header's hubs for routing. It names the forwarding hub as the source, so admission and quotas need
no new rule, and no hub can charge another. A forwarded envelope that must be forwarded again waits first, in case two hubs
disagree about the latest move.

## Tests

`crates/sim/tests/scripted/messaging/offline_senders.rs`: `mailbox_follows_its_agent_through_several_moves`.

## Cost

One byte per transfer, and one read whenever a mailbox queue wakes. After a move, an online sender's message can arrive twice, and
is deduplicated.

## Failed attempts and wrong guesses

The first version decided by the signed header whether a stored envelope's sender's later events are pushed ahead of it. The old hub
then pushed them to the new hub, which closed the link on every attempt, and the new hub did not push them to its node. A random
simulator run found it. `forwarded_mail_of_a_rotated_sender_closes_no_link_between_hubs` shows it.
