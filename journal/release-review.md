# A second reading before release 0.4

A model that had written none of this code read the changes that only their authors had checked, and tried to break them. Each fixed bug's test failed before its fix.
[Which promises differ from those of 0.3](promises-against-0.3.md) has the other half of that work.

## Attacked

All but the last two rows ran in the simulator. Each attempt is now a test.

| Change | Attempt | Result |
|---|---|---|
| Endorsements | The application repeats its calls while the node recovers. | **Out of order.** Fixed ([93.1](bugs/93.1-repeated-call-follows-lost-mail.md)). |
| First contact after an evacuation | The old group is `Unreachable`, and the new hub denies the agent. | **The sender's node aborted.** Fixed ([93.2](bugs/93.2-unknown-answers-abort-node.md)). |
| The fixes of 87.2 and 87.8, which trust the hub in a link or a post | The signer moves, and that hub is removed. | **Valid mail failed, and posts were unverified.** Fixed ([93.6](bugs/93.6-removed-hub-ends-delegations.md)). It predates those fixes. |
| The fix of 86.3 | The restored node's logins are lost for 120 s, or no group has the revocation. | **The thief lifted the block in both.** The first is fixed ([93.4](bugs/93.4-unconfirmed-revocation-lets-thief-lift-block.md)). |
| The fix of 88.1 | Among 24 hubs, the aggregator drops submissions, and a hub that has used its quota submits false events. | The two known bounds ([93.3](bugs/93.3-hub-misuses-aggregation.md)). |
| A dishonest cosigner in an evacuation | Each of the five withholds its signatures. | The agent moves, without a recovery. |
| A dishonest acting primary | It stores no login, and answers `Released`, `StaleState`, `InUse` or `Available`. It then stops, and the old hub returns. | No fork. The agent moves, and the old hub refers to the new one. |
| A replaced hub's name | The successor replays its predecessor's answer, with a valid notice for a revoked key. | The first message is sealed only for the new key. |
| Watermarks | Two or five members have no space, and so drop other claims than the primary, of 3,000. The primary is wiped and the node restored, twice. | The imports have watermarks, and no handler runs twice. |
| The fix of 86.4, on processes | Root owns the server's directory, and a group can write it. | **Root ran the planted program.** Fixed ([93.7](bugs/93.7-root-runs-binary-in-shared-directory.md)). |
| The first view after an upgrade, on processes of 0.3 | The node is rolled back in place at an unscheduled upgrade: alone, with its home hub, or with the backup and another cosigner. Each also after a failover. | It recovers in all six, and no handler runs twice. |

Two first attempts at the abort passed, because the old group still had a primary, which referred the node. So `old_address_works_after_the_group_has_lost_its_primary` probably does not reach the queries
to the cosigners that it is named after. The test of 93.2 does.

After the fixes, 1,160 seeds passed: the first 600, 200 with waiting mail, 300 with delegations and 60 with evacuations. None of them had found these bugs.

## Only read

| Change | Judgement |
|---|---|
| 85.1 and 85.2 | No outcome changes. But a lost message cannot be canceled before its adoption, or after a query has got `sender_restored`: the call gets `not_found`, and the message is still processed. |
| Endorsements under a slow clock | A new message that precedes the adoption also precedes the lost ones, if the node's clock has gone back by more than their age. |
| 85.3 | An acting primary that withholds new notices for half of `notice_ttl` causes a move, which costs nothing else. One that answers no login keeps the agents from moving, and only `evacuation` is raised. |
| 75.1 | A clone of a hub takes 5 minutes to report while four cosigners are backlogged. |
| Watermarks at the node | A watermark covers each repetition that the horizon of 0.3 covered, unless it names another queue, and so has other content. |
| The first view | A stale inherited log loses to a later view that the proposer knows to have started. It would be taken if that view started in the last moment of 0.3, no member that the proposer reads had learned so, and its primary is restored too. We attacked no scheduled upgrade. |
| 86.1, 86.2 | No fault found. |
| 87.1, 87.7, 87.10, 88.3, and the counters of 70.3 | No fault found. A postdated post does not age a reader's ids, which follow its own clock. |
| The page keys and numbers, the endorsed chain, and the turns of lost hubs | No fault found. |

We did not check 87.3, 88.2, 88.4, the admission of endorsements, or the queue's count after a recovery.

## The last five fixes

Another model, which had written none of them, read these for lost, repeated or reordered mail and for endless loops. It only read them, apart from one test for the first.

| Fix | Judgement |
|---|---|
| 96.5 | **Out of order**, if a copy with a new chain arrives after the expiry. Reproduced and fixed ([98.1](bugs/98.1-expired-copy-follows-later-mail.md)). Only its author has read that fix. |
| 96.8 | No fault found. The kept copy can only become an unverified dead letter, which is never offered or retried, and it is deleted at its expiry. |
| 96.9 | No fault found. Only the verdict that enables the proof queues an enrollment, so a hub that repeats it causes no loop. |
| 95.1 | No fault found. The checks of the cursor and of the page run together, and their 10 s are below a read's minimum wait of 15 s. A reader that is idle for 10 s at an unavailable author's post waits again. |
| 95.3 | No fault found. A call that both adds and removes members now applies neither until the owner has attached, and neither if it times out before that. A call that only removes still applies at once. |

## The overload's changes

Another model, which had written none of it, read [the fixes of the collapse](large-group.md#the-collapse-traced) and the last fixes before the release. It found no lost or reordered mail, and no weaker key check.

| Change | Attempt | Result |
|---|---|---|
| The lab's "processed out of order" in `many-paths-overload` | Compare all 119,536 pairs of one run's streams. | **The lab's record was wrong.** In each of the 31 inverted pairs, the message that ran first was in a call still open at the run's end, and got that end as its `called`. The lab now records the call's start, and no check changed. Three runs with 437 to 972 unanswered messages then had no such finding. `cold-overload` was not repeated. |
| Receipts overtake bulk frames | **The simulator lacks this order:** its receipts go first only within one step of their sender. A temporary build let them pass every earlier bulk frame. | 1,500 seeds from 94,000,000 passed. Hubs already queue receipts apart from messages, and a node reads `is_mailbox_empty` only from a message. |
| One window for a node's link | Flood a paused hub, a paused node, and a slow link to each, and time other mail. | No delay. **After a stall of the node's own hub, up to 2.6 s.** Open ([94.1](bugs/94.1-slow-peer-fills-first-hop-window.md)). |
| The window of queries | The hub holds two lookups beyond their timeout. | **Another first contact waited 2 s.** Fixed ([94.2](bugs/94.2-held-lookups-delay-first-contacts.md)). |

With that fix, `many-paths-overload` delivered 1,870 and 1,920 messages a second in all during its last 20 s, and without it 1,970 and 1,790. A third run without it was interrupted, at 2,150.

| Only read | Judgement |
|---|---|
| An envelope passes a later control frame | Only behind 4 MiB of earlier control frames, and that is their order of arrival. The simulator has no such backlog. |
| 250 first contacts per step | A waiting query is answered from the state at its turn. Each ends with an answer or with its link. |
| The two replaced tests | The queue's test is as strict, and three were added. The window's test dropped the release of queries after 1 s without any answer, which that change removed on purpose. No test then bounded the wait behind an answered hold, which was 94.2. |
| A late answer reduces a window to its queries in flight | After an outage a burst of first contacts can start from 2, and needs nine round trips to reach 1,000. Not measured. |
| 93.6 | Beyond the rate of searches a check waits, and does not fail. All peers share that rate, and it still has no test. |
| 91.1, 93.1, 93.3, 93.4, 96.1, 99.1 | No fault found. A message whose file is pending never becomes valid, and a hub that is added again gets seats. |
