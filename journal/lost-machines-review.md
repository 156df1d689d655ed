# A review of endorsements, evacuations and bucket backups

A model that had written none of these read the code, and then tried its ideas in the simulator. Only the planted backup ran on real processes. Each fixed row has a scripted test that failed before its fix.

## Found

| Finding | Cause | State |
|---|---|---|
| A thief's mail reached a handler after an emergency rotation. | A page only stated its sequence number, so a thief of a backup and of `send-records.keys` dated it one rotation ahead. The emergency recovery refused it, but its deletion waits in memory, and the next restore endorsed it. | Fixed: a page's key also derives from the decryption key of its tip. |
| A view started without confirmed reports: seeds 1690 and 3000000000213. | The product, but not watermarks, records or late batches. Both had lost all disks of two hubs, and a node kept a counter from before. | Two gaps of [70.3](bugs/70.3-late-counter-discards-later-log.md) are fixed. |
| Waiting mail was lost after a clock had stepped back. | Page numbers came from the pending messages' timestamps, and repeated after a restart or a restore. A hub ignores a number that it stores. | Fixed: the last number has a row. |
| A delegate's endorsed mail failed as `blocked`. | The restore had erased its chain. | Fixed: the recipient uses the chain of the copy that has the body. |
| 4,120 of a delegate's 5,000 endorsements arrived in 25 s. | Admission read no endorsement's chain, so they used the budget of blocked senders. | Fixed |
| The agents of a second lost hub stopped. | A hub that was lost with its whole group held the only evacuation for good. | Fixed: lost hubs take turns. |
| A queue counted a request that it never offered: seed 1500000000702. | It waited behind a gap when its worker recovered, and its requester then ended the task. | Fixed |
| Sub-agents stop with their hub. | They cannot rotate. | Open, [89.1](bugs/89.1-agents-stay-at-lost-hub.md). A creation that an acting primary has accepted does move. |
| A planted backup is restored. | Nothing authenticates it. | Fixed, [89.2](bugs/89.2-planted-backup-is-restored.md) |
| The waiting mail of a sub-agent that is in the backup becomes a dead letter. | The restore retires it. | Now listed in the guarantees' limits |
| Seed 3000000000885 at `548cb038`, the only failure of 1,500 drain seeds: a message has no dead letter. | The application took the `sender_restored` of a node that was still recovering as final. The real outcome was `outcome_unknown`, and its recipient was restored too. | Not fixed. I did not find out why the later copy with a body left no dead letter. |
| Seed 1000000000001120 raises a false `unconfirmed`, by the checker. | Four of six hubs were wiped in turn, and none had installed a view when the fourth followed. That is [73.6](bugs/73.6-stopped-node-depends-on-session-log.md). | Not fixed. I did not find out why the checker sees no cause, or why the first three installed no view for up to 9 s. |

## Held

- A node that is restored to before its evacuation, with an older journal and another fallback hub, forked no log. I tried a backup and an empty disk, with and without the hub's removal and a restart of all hubs. With a backup and a listed hub, its agent is in `conflict` until an operator recovers it.
- A node that reaches only its fallback hub for two `notice_ttl` forks no log. Its move ends after the partition, as a recovery, so this wrong decision also costs its tasks.
- The register moves without a recovery while either replica is paused, from before its seal or from that moment on.
- A clock that jumps ahead by two thirds of `notice_ttl`, at the node or at the acting primary, moves no agent in a short outage.
- By reading only: a watermark covers a repetition whichever send's claim was dropped, and a clock that steps back only fails more mail. A resume and a takeover record all pages again. Mail of 0.3 gets no record, and all watermarks apply to it.

## The changed checks

| Change | Judgement |
|---|---|
| The exemptions `RevokedSendRecord` and `RepetitionBelowWatermark` | They match documented limits. The second ignores the order of the recovery and the message, so it excuses more than the limit does, but only in runs that import a watermark. |
| A second restore may erase a reported failure | Narrow enough: the failure must precede that restore. |
| A missing body blocks its stream for 60 s | It is worse than before for new mail, which did not wait. It takes the sender's restore and the loss of the only body, as when a hub is restored while the recipient is offline. It buys the promised order while a hub is down. |

## Not tried

A dishonest cosigner that triggers a move, the capture of a former name, endorsed files, and members that drop different claims.
