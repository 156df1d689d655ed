# Mail under a superseded key

## Problem

A restored sender rotates its key, and seals again only what its backup holds. Recipients discarded the rest without a trace
([50.1](bugs/50.1-restore-discards-held-mail.md)). They cannot offer it, since a thief of the old key could have signed it. They also cannot tell
lost mail from mail whose new copy is still on its way.

## When to report

| Option | Result |
|---|---|
| At the message's expiry | Sound, but 24 hours late, and the queue counts the mail until then. Kept as the fallback. |
| When a newer send arrives without a gap | Sound, but a sender without new mail never causes it. Not built. |
| Ask the sender | Needs a new receipt and a running sender. [Endorsements](endorsements.md) came later, and need no question. |
| After a timeout, as a final outcome | A slow sender's saved mail would fail. Such a timeout has been undone before ([45.1](bugs/45.1-handle-skips-resealed-updates.md)). |
| After a timeout, as a dead letter that a later copy withdraws | Chosen. An early report costs an event, and no message. |

The timeout is 10 s without a resent copy. It restarts while the recipient is detached or has just attached, or withholds that sender's credit.

## Which rotations count

A timeout alone would report an ordinary rotation's mail whenever the sender is slow. So a dead letter also needs the sender's fence to be above the copy's key.
Only a recovery raises the fence, and every other sender still has the message and learns its outcome. Bodies are kept after any rotation all the same,
since the restore can follow it. A hub that strips the rotation's statement hides the fence, but can also drop the mail.

We first kept no copy that arrived after a known emergency rotation, which lost mail silently ([58.8](bugs/58.8-emergency-rotation-discards-lost-mail.md)).

## Why a stranded message keeps its row

The first design moved an inbox row into the dead letters, and treated a later copy as the first one. That loses `release_count` and `failed_attempt_count`.
A new claim would then log no `ClaimedAgain` marker, and an older backup would offer the message a second time. So the row stays, in a state that its queue does not count, and the dead
letter shares its body. Deleting the dead letter first freed the body only at the message's expiry, which blocked later mail ([58.4](bugs/58.4-deleted-dead-letters-keep-space.md)).

A copy from a mailbox gets no such row, so that a revoked key influences no link, expiry or deduplication record. It has its own table, by recipient, sender,
id and the hash of its body, where an endorsement can look it up.

## Space

Kept bodies and unverified dead letters have their own account, so they block none of the sender's genuine mail. Evicting them for other mail was rejected, as another silent loss.
When the account is full, a restored sender's copy stays at the hub. Any other sender's is dropped, since it would block a stream for a copy that will be replaced.

## Finding the rows

An index from senders to recipients would cost every message. A scan instead seeks from pair to pair, at most every 2 s, and reads only the rows of the senders that are due.

## On real processes

100,000 messages of 1 kB from one sender, on a busy machine, one run each:

| They waited in | The sender | Dead letters | First and last, after the recovery | Queue count |
|---|---|--:|---|--:|
| An inbox | Was restored | 100,000 | 10.0 s, 11.8 s | 0 |
| A mailbox, whose node then started | Was restored | 100,000 | 18.4 s, 20.4 s | 0 |
| Either | Rotated | 0 in 45 s | | 100,000 |

No call for the metrics and queues took over 0.18 s meanwhile.

## What the simulator found

Ordinary seeds rarely restore a sender whose mail waits: removing either rule failed 1 and 3 of 400. In the scenario `HeldMail` it fails 24 and 34 of 60.

That scenario then failed 7 of 700 seeds with all rules. A recipient had restarted between a claim and its offer, and the sender was restored meanwhile. The claim was withheld, and with a
live consumer would have become a dead letter only 7 days after its expiry. It is now reported too. It stays claimed, since a handler may have it, and an acknowledgement withdraws the dead letter.

After that, none of 1,200 such seeds and 12,000 ordinary ones failed the property. Two earlier failures were the checker's: a hub's answer can follow that of the recipient's node, so it took a delivered copy for a stored one.
