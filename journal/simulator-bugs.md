# What the simulator found

About 170 scripted tests passed before the first long sweep. The sweeps then found 22 product bugs, all now fixed. Many of them
involve a move, a second restore or a change of the federation file, none of which the protocol's model covered.

Each fix has a scripted test, and we saw each test fail without its fix. The exception is the last row, which only
seeds cover. The rate is the number of seeds with that symptom in the sweep that first showed it.

## Wrong answers

| Bug | Rate | Fix |
|---|---|---|
| A first copy waited in the mailbox at a former hub. The agent processed a resend at its new hub, was restored, moved back, and processed the first copy too. | 1 in 12,000 | A copy that is sealed to a key from before a move counts as redelivered. |
| A node released an unconfirmed claim without advancing its version. A backup with the claim offered it right after its attach. A backup without the claim had the same version, attached, and processed the message again. | 1 in 120,000 | A stored claim is offered only after the hub confirms a new version. |
| A node with an empty disk answered an acknowledgement with `not_claimed`, because it did not know the agent. The consumer forgot the message, and a second restore offered it again. | 1 in 150,000 | The answer is `unconfirmed` until the hub has listed the node's agents. |
| A clone sent a queued message, and the original later sent it as a first copy to a restored recipient. | 2 in 150,000 | See below. |
| An agent that had to recover, but lacked its secret, kept asking to attach. A hub that could not judge its state attached it. | 1 in 120,000 | It only checks for the secret. |
| An agent rotated through the cosigners before its first attach at a new hub. They stored the event for the old group only, and the new group then signed a notice for the revoked key. | 1 in 105,000 | A hub copies a log between its groups in both directions. |
| A node in `conflict`, or in its recovery commit, reported a message that its clone had sent as not processed. | 1 in 90,000 | From then on, its pending messages may have been processed. |
| A fenced message dropped its link to its predecessor, so its successor overtook older messages. | 1 in 20,000 | It keeps the link. |
| All hubs lost the evidence of a fork and accepted one branch, while nodes still held the proof. | 4 in 12,000 | Nodes report their evidence to each new hub process. |
| A restore to the middle of a move was reported as `unconfirmed`. | 16 in 12,000 | The old hub answers `stale` if it knows of an attach at the new one. |

## Stalls

| Bug | Rate | Fix |
|---|---|---|
| A member kept one subscription per peer for "I have caught up". A late request on an abandoned link replaced the live one, so a cosigner stayed recovering and the group signed nothing. | 5 in 120,000 | One subscription per link. |
| One peer pinned a rotation that restores then erased at the hubs and at the agent's node. It rejected the agent from then on. | 1 in 120,000 | The peer shows the event to the group. |
| A node lost its disk after a move of all agents had started, and asked only the new hub for its agents. | 8 in 12,000 | It asks the former hubs too. |
| A backup from before a move waited for a hub that had been removed. | 1 in 20,000 | It asks the old cosigners, or the hub in its journal. |
| Our fix for that asked the cosigners in a tight loop if they had nothing new. | 5 in 75,000 | It asks until a quorum has answered. |
| A node with an empty disk started without its secret, and did not look for agents when the file returned. | 1 in 20,000 | It checks every 5 s. |
| A move waited for cosigners that had been replaced. | 1 in 150,000 | It starts again for each version of the group. |
| A hub that had missed its removal redialed each peer 24 times a second, because each hello reset the delay. | 1 in 12,000 | A rejection raises the delay to its maximum. |
| An idle agent whose own link closed waited for another link to join. This bug was a few commits old. | 1 in 40,000 | A timer starts the reattachment. |
| A message for a stranger at a removed hub stayed pending for a day. | 2 in 120,000 | It fails at once. |

## Our worst mistake

Four of 20,000 seeds reported that a node had lost a claim and attached without recovering. In the three that we
traced, the handler had run right after an attach, for a claim from an earlier process. We took that for an imprecise checker, since both
backups seemed to hold the claim, and weakened the rule. A later sweep showed the same pattern with the handler running
twice. The four seeds had been an early warning that is far more frequent than the failure. We fixed the node and
restored the rule.

## The clone of a sender

A clear `redelivered` flag means that the process created the message and never transmitted it. That says nothing
about a copy of the process's store.

| Option | Result |
|---|---|
| Every recovery sets the flag on all queued messages | Safe, and our second choice. Applications keep sending to a node that has just been restored, and at first each such message would have failed at any recipient that had ever recovered. |
| Set it only if the process had been attached, or found the mailbox in use | Our first choice. Only another process can make such a process stale, so an ordinary restore loses nothing. An emergency rotation while detached pays the cost too. |
| Record each store's ancestry in the replicated record | Exact, but needs an unbounded list or a new format. Not built. |

The first choice left one case, which 1 of 160,000 seeds hit: a node queues a message before its first attach, is cloned,
the clone sends it and stops, and the recipient is restored. We exempted it in the checker, although it breaks P4. Once a
message stored the recipient's pin from its creation, the safe option became affordable: it now costs an
`outcome_unknown` only if the recipient has recovered since that pin, as when both nodes are restored together.

The checker also exempted a partitioned sender that reports a message as unprocessed while its clone sends it. Requiring
an attached agent is not enough, since a link seems open for 20 s after the hub has closed it. So an expiry that the sender
decides now always has `may_have_been_processed`. That loses precision when a message expires during an ordinary outage.
A round trip to the hub after the expiry would restore it for attached senders; we have not built that.

We then suspected the same race for `retired` and `duplicitous`. With one link, the hub closes it before it
attaches a clone, so no later answer arrives. It takes a node with agents at two hubs, which gets the lookup's answer from one while its
link to the other is silently dead. No seed had shown it. Setting the flag on every failure would also have set it for a mistyped
address, so these failures do wait for a round trip.

## A quorum under an obsolete version

In 1 of 160,000 seeds, a wiped home hub started with version 1 of the federation file. At version 2 it caught up from a
former cosigner that had missed versions 3 to 6. It then applied those without catching up again, because "a current
home hub has signed every fact", and lacked four witnessed events. Two rules replace that assumption:

| Rule | Cost |
|---|---|
| Catch-up does not end while another hub has announced a later version. | Announcements are unsigned, so a dishonest hub can add 10 s to each start and each change of the group. |
| After a change of cosigners, the home hub needs `r` current cosigners again before a round or a login. | One pull. A round needs `t` current cosigners anyway, and `t` is at least the transitional `r`. |

A hub that reaches only former cosigners with the same old file has no way to detect that. It remains a documented limit.

## A login that outlives its process

In 1 of 108,000 seeds, a process was killed while its recovery's login was delayed by 2 s. Its restored successor attached
first, and then the dead process's login attached with a later key. The successor raised `clone` and entered `conflict`.

Probing every newcomer with a later key would add a round trip to each recovery. Probing only while the successor is
attached misses a successor that has just lost its link. A node logs in only after `Joined`, so a predecessor's link is
always the older one, and the hub probes just those logins.

## The primary link after a move

A node kept sending lookups to its former hub. After that hub's power loss, a first contact took 24 s of virtual time. The
node now prefers a hub that has some of its agents, and the same contact takes under 1 s.

## Review of the checker's exemptions

A review called six exemptions too wide or not justified. All are now narrower.

| Exemption | Was | Is |
|---|---|---|
| P1: an old tip after all signers were restored | Any login with the old key excused it for the rest of the run. | It needs such a login after the hub's restore, and the next notice ends it. It need not be the first login: a hub cannot verify one whose events it lacks. |
| P2: a revoked key | Only rotations that the node saw before the message existed counted. | Every rotation counts, unless the node's disk held the claim when it reported the rotation. |
| An agent whose group and node both lost state | It applied however far apart the two faults were, and to all of P4. | No attach may lie between them. For P4 the node's fault must fall in the message's life, and the payload and the recipient are always checked. |
| P4: order | Any clone of the sender disabled the check. | Order is checked per outbox. Only a message that a restore or a clone may have copied is exempt. |
| P4: causes | `retired` and a task's reasons needed none, and a task update had no known recipient. | Each reason needs its fault or command. |
| Alerts: `duplicity` | Any clone explained it. | Only a clone with the rotation secret does. |

These stay as they were:

| Exemption | Why |
|---|---|
| The third row above lasts for the rest of the run for P3, alerts and progress. | Backups and peers keep keys and fences of the lost branch. |
| P1: a dishonest hub after two cosigner restores. P5: two branches after all signers were restored. Progress: a frozen agent on a wiped node, or a retired agent whose group was restored. | Documented limits |
| P4: order after an expiry. The outcome bound restarts after a start, a pause or a clock step. | The promise says so. |
| Alerts: a clock offset of over half of `max_clock_skew` explains `rollback`. | Two clocks can then differ by more than that setting. |

The key check at the claim is now a removable rule, which the old P2 check could not have noticed.

The first 15,000 seeds passed the stricter checker. The next 40,000 also covered several changes for speed, and six failed:

| Seeds | Finding |
|---|---|
| 1 | A product bug. A message became ready when its predecessor was claimed, and stayed so when a detach released that claim. A late copy then made the predecessor wait, and the successor ran first. Reading the code gave a second way, through a revoked key. The claim now checks the predecessor again, which costs one read. |
| 2 | The checker took a proposal as proof that a home hub had caught up. That ended with [catch-up per agent](catch-up-per-agent.md). |
| 3 | Our new rule was wrong. It wanted a cause for `restored` since the agent's last recovery, but a move can wait across a recovery, and a retried task fails for any recovery within `message_ttl`. |

## A second reading of the changed tests

We compared the tests and checkers with those of `8357f52`. Three changes had lost strictness, and we restored it:

| Change | What it excused | Now |
|---|---|---|
| A home hub counts as restored until it is current for all agents. | Restores of `t` cosigners excused the loss of what the hub had signed since its own restore, and still held. | Only facts from before that restore count as lost. |
| `outcome_unknown` needs a cause for a recovery. | The recovery itself no longer had to happen. | It needs both. |
| Forgeries with a copied proof replaced the test of a record's bounds. | No test sent a current hub a record without a proof, or with the largest fence. | Both kinds are tested. |

The catch-up test's limit rose from 700 to 930 bytes per log, by the size of a record proof. We measured 792, so the test still
fails if a fifth of the logs come twice.

## A signer that has left the group

The driver that reaches agent reads fails 3 of 120,000 seeds (50074245, 50088301 and 50088917 at `6fe041a`). All three have
one course. In a group with three cosigners, a lagging one misses a round. One of the two that signed is then removed, and
the home hub and the other are restored before the lagging one has copied the fact. Twice a wiped node did not get its agent
back. Once a restored node repeated a recovery with the same fence, which the checker reports as P3.

No member has the fact, so no larger read quorum helps. We first wrote the case into the guarantees as a limit, which was
wrong: the fact still existed, on the disk of an honest hub that nobody asked.

| Option | Result |
|---|---|
| `publish` checks that the remaining cosigners hold everything | Racy. The leaving cosigner signs until the version reaches it. |
| A removed hub stays a source | The file no longer has its address or accepts its key, and its operator has been told to stop it. |
| Mark a hub as leaving in the file | Changes the signed format of every existing file. |
| Two versions: out of the groups, then out of the file once they are settled. A cold start also reads the former cosigner. | Chosen. It needs no new field, and covers `replace-cosigner` too. |

Only a cold start needs the former cosigner, because the transitional `r` current cosigners always include a signer.
The price is that a group which needs a cold start while its former cosigner is dead waits until the maintainers remove that
hub with `--skip-group-checks`. That is the moment at which a fact can really be lost, and now someone decides it.

The three seeds pass with the fix, but that proves little: the extra version changes their course, and they also pass
without the new rule. The scripted tests fail without it.

The lab and the audit missed the case because their cosigners never lag: a change settles within milliseconds there.

## Failures that were no bugs

| Seed showed | Why it is allowed |
|---|---|
| A new message failed as `outcome_unknown` just after the faults ended. | Its sender had not yet noticed a dead link. The driver now waits for that. |
| A retired agent stayed `withheld`, or an attach was `unconfirmed`, after its whole group was restored. | All signers had lost the fact. |
| A message ran after its successor. | The sender's fast clock had expired it, so it was nobody's predecessor; or two copies of the recipient ran one each. |
| `unconfirmed` was raised again after a restore. | The backup held that verdict, and the node had been restored. |
| `restored` was raised twice for one restore. | The node had sent two unwitnessed events. It recovered to the first, and then the second surfaced. The checker now compares the numbers. |
