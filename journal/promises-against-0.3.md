# Which promises differ from those of 0.3

The quorum log, placement by area and popular agents each changed a line of the guarantees. We compared each with what 0.3 did, and not only with what it said.

| Difference | Verdict |
|---|---|
| An area's outage stops its groups. | Only with `area` hints, which an operator chooses ([placement](placement.md)). |
| A cosigner can mislead a new primary about its log. | No new power. In 0.3 a member granted every `Promise` with a higher number, without a pre-vote (`views/member.rs`), so any cosigner could become the acting primary and attach a restored node. Its documents said that views assume honest voters. |
| Every cosigner sees the times of claims. | Less privacy, and inherent: a majority now stores the claims, and each member needs their expiries to drop them. |
| A memory snapshot of any age can go unnoticed. | 0.3 behaves the same. Its documents assumed that the clocks show the gap. |
| A downtime counts from the backup after a restore. | 0.3 behaves the same, and did not say so. |
| A popular agent's entry can be 5 s stale ([57.2](bugs/57.2-first-message-sealed-for-revoked-key.md)). | Within P2's bound, and the same exposure as a pin's, but new for a first contact. |
| A majority's rollback by less than a second goes unnoticed. | Within the stated limit of bug 4.9, but 0.3 noticed more such cases. A counter per batch was half of its CPU time. |
| A restored majority fails waiting mail although the backup's disk is intact ([57.3](bugs/57.3-cosigners-restore-fails-crashed-nodes-mail.md)). The primary is among them, or restarts. | Worse than 0.3 in these histories, and better in another; see below. |
| A handler runs twice if the node and the primary are rolled back in place, and three other holders are restored ([70.1](bugs/70.1-partly-marked-rollback-runs-twice.md)). | Worse than 0.3, and outside its stated limits. It is the price of keeping the log through any minority's restore. |
| A detach stores no final version. | If a majority loses its logs, a stopped node now recovers even where its attachment survives. That is within 57.3. |
| Later messages overtake a fetched file. | Only for a payload form that 0.3 did not have. |
| A task's whole transcript stays on the node's disk and in its backups until after the deadline. | Less privacy. 0.3 kept only the result that long. |
| Every hub learns which agents three or more hubs have looked up. | Less privacy, and new. |

Resumed sessions and congestion windows added three more: a thief learns which agents of a node get mail ([73.3](bugs/73.3-thief-learns-of-other-agents-mail.md)), a forged attachment outlives
its primary's view ([73.4](bugs/73.4-forged-attachment-is-resumed.md)), and one node's fault can delay mail for its neighbors ([73.5](bugs/73.5-congestion-window-holds-mail.md)). The first two are fixed, and the third in part.

A [second reading](release-review.md) found no small remedy for 57.2, 73.5 or [73.6](bugs/73.6-stopped-node-depends-on-session-log.md). The first needs the round trip that popular agents save,
the second an answer that would also open the window to a starved node, and the third a new replicated table. Each has an expected-failure test.

Later changes added these:

| Change | What holds now |
|---|---|
| Aggregation ([93.3](bugs/93.3-hub-misuses-aggregation.md)) | As in 0.3 with up to 129 hubs. **Weaker** among more: a dishonest hub can have 1.4 GiB more stored per retention, and delay a revocation by over a second. |
| Access lists in the quorum log ([93.4](bugs/93.4-unconfirmed-revocation-lets-thief-lift-block.md)) | A late login no longer lets a thief lift a block; the node withholds its mail instead. **Weaker** if no hub has stored the change of the key. There 0.3 lost the owner's confirmed rules. |
| Only the standby members get a direct copy of a list. | As in 0.3 for a node that was never restored. The further copies after a restore were no promise. |
| The fix of [55.1](bugs/55.1-joined-group-counts-as-restored.md): a restored hub counts as intact if it rejoins a group that it left long ago. | By reading, no promise depends on it. The group settled without that hub, which returns with as little as any new member, and 0.3 counted those as intact. |
| Endorsements ([93.5](bugs/93.5-missing-body-blocks-stream.md)) | **Slower:** a missing body blocks its stream's new mail for 60 s. Repeated calls keep their order again ([93.1](bugs/93.1-repeated-call-follows-lost-mail.md)). |
| [Limited races](scale-runs.md), with over 129 hubs | Slower by design: a path that breaks under an open passive link is avoided 2 s later. |
| The fix of [75.1](bugs/75.1-backlogged-cosigner-reports-clone.md) | Slower by design: `hub_clone` takes 5 minutes instead of 6 s while four of five cosigners are backlogged. No document bounds that time. |
| Sub-agents | An agent's token can create them only with `--max-sub-agents`, which no token from 0.3 has (87.6). |

## Why 57.3 stays

Take a group of six, whose primary P and backup B are intact.

- **History 1.** The node and P crash. The other four are restored.
- **History 2.** P and B are cut off. The other four form a view, confirm a claim, and a handler runs. Then those four are restored, P crashes, and the node is rolled back in place to the version that P and B have.

B hears nothing from the others in both, and every disk ends with the same bytes. The first history should process the waiting message, and the second must not. So a group that continues
without any two members either fails that message in both, or runs its handler twice in the second. 0.3 chose the latter without saying so: on its processes, history 2 runs the handler twice.
The quorum log fails the message, with a reason. In exchange, the restore of the primary or the backup while the other restarts no longer fails anything.

| Rejected option | Why |
|---|---|
| Trust the intact logs if the node has no restore mark | History 2 has none. |
| Count a refused connection as proof that the four were down | A firewall refuses too. |
| Require P or B in every view | The loss of those two would stop the group. |
