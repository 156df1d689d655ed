# A receipt without public-key operations

## Problem

A sealed receipt costs a signature and a verification, and at a first contact two HPKE operations. With cold caches that was about 320 µs
of the 5,400 that nodes spent on a lone message. Nearly every receipt says the same thing: `Finished(Ok)`.

## Options

| Option | Saves | Why not |
|---|---|---|
| A MAC under the message's transport key | Everything | That key lives for 15 minutes in the sender's memory. A receipt that waits in a mailbox becomes unreadable, so a processed message expires if its recipient stays away. |
| A MAC under a key derived from the sender's stored key | Everything | A thief of a sender's backup could forge `delivered` from any recipient. |
| A signature, encrypted under such a key | HPKE: about 2%, and nothing for a repeated pair | A third of the gain |
| Both a MAC and a signature, which is verified only if the transport key is gone | The verification | A thief of the sender's memory could forge receipts. |
| **A random token in the message, of which the sender stores the digest** | Everything, and the encryption | Chosen. Only this one was built. |

The token gained 5.6 and 8.8% of the nodes' CPU time with mostly first contacts, and 4.2% with repeated pairs
([node-cost.md](node-cost.md) has the method). It adds 18 bytes to a message and 17 to its row, and shortens a receipt by 178 or more.

## Why it is sound

The recipient reveals the token exactly when it would have signed `Finished(Ok)` for the same message id, expiry and tip. Until then the
token exists only under the recipient's encryption key, which is stored together with its signing key.

| Concern | Argument |
|---|---|
| P1, P5 | The receipt still has its credentials, and passes the same merge and duplicity check. |
| P2 | The digest covers the tip to which the copy was sealed. The sender accepts it only with a fresh notice for that tip, and only while its pin is that tip. So a rotation revokes the token with the key. |
| P3 | The receipt still advances the state version. It cannot report a fence, so a recipient whose fence is above the one in the offer seals its receipt. |
| P4 | A hub can repeat a revealed token, which states the same fact. A reused idempotency key gets a new token, and the recipient compares the expiry before it reveals one. |
| The sender restarts | The digest is in the commit of the first transmission. Later copies have no offer, so they never replace it. |
| The sender is restored or cloned | It may lack the digest. It then rejects the receipt and resends, and the recipient seals the next one. |
| The recipient restarts or is restored | It keeps tokens only in memory, and seals without one. |
| A memory snapshot resumes twice | Each token comes from the kernel. Both resumptions can send the same one only for the same message. |

What it gives up: a sender that was restored to before the first transmission needs the recipient to answer once more, and a sender has no
signature with which to prove a delivery to others. No API ever returned that signature. Hubs can tell a delivery from a failure, as they already
could from the length.

## Wrong guesses

- An earlier estimate put the gain below 1%. It counted only the X25519 arithmetic, as a share of the whole machine.
- The first digest did not cover the expiry. An existing test, in which a hub alters a receipt's header, failed.
- The envelope's salt could have been the token at no cost. But each copy has another salt, and a restarted sender's resend would have
  replaced the digest of the receipt that waited in its mailbox.
