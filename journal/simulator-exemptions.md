# The simulator's exemptions

## Problem

A model that read the checker at `79adbac` listed 27 places where it excused a failure. Most were wider than the documented
limits: one unnoticed restore ended all checks of that agent, and one clock step those of order and expiry on every host.
Nothing showed how often they applied.

## Decision

Each exemption is a variant of `checker::Exemption`, and counts only if a check fails without it. `zoweave-sim run` prints
in how many seeds each did. Narrowing them failed none of seeds 0 to 1,999.

| Former exemption | Now | Counted as |
|---|---|---|
| Unprotected agent, for ever | Only facts from before the unnoticed restore, unless the agent is cloned. A later restore extends it only if its backup is that old. An unprotected sender excuses only a second run or disorder at a recipient with an incomplete entry. A fork needs a rotation before the restore. | `UnnoticedRestoreOfMessage`, `UnnoticedRestoreAtAttach`, `UnnoticedRestoreOfTask` |
| Any alert of such an agent | No longer `duplicity`. Still unbounded in time. | `AlertAfterUnnoticedRestore` |
| Its triggers: a lost attachment, a lost view, a forged counter | Unchanged. The hidden rollback was narrowed with bug 4.2. | |
| No progress check of such an agent | All checks run. After a failure, only an agent that had rotated before the restore, or a retired one whose group was lost, is dropped. | `StallAfterLostKeyEvent`, `StallAfterLostRetirement` |
| Old tip after a group's loss: by a login, by a former group, at an acting primary, after a failback, or as a second event | Narrowed with bugs 4.4 to 4.6. At an acting primary and for a second event, any earlier loss still counts. | `TipLostByAllSigners` |
| Dishonest home hub after two cosigners' restore | Unchanged: the restore must follow the round. | `DishonestHomeWithRestoredCosigners` |
| Tip that was shown before a restore | Unchanged: bug 4.8 | Not counted |
| Forks are submitted again | Only if no hub has reported the fork, or each that did was restored or removed. | `EvidenceLostByAllHolders`, `UnreportedFork`, `UnwitnessedFork` |
| A lost send needs no recovery | Deleted with bug 4.7 | |
| Lost entry with intact disks | Deleted with bug 4.3 | |
| Unclaimed mail after an incomplete import, for ever | The import must follow the message, or the sender must pin an earlier key or have cause to recover. | `IncompleteEntry`, `EarlierIncompleteEntry` |
| Lost claim after any pause or consumer stop | Pauses are deleted. The consumer's stop or the recovered agent's attach must follow the message or its task. | A cause |
| False `unknown_recipient` | Narrowed with bug 4.10 | `AgentLostByAllSigners`, `RemovedHomeOfRetiredAgent` |
| Twice the largest offset of any clock, ever; `restored` after a fast clock | The range of the two nodes' offsets since the message or its task. For `rollback`, that of the home hubs. | `ClockError` |
| Late outcome after a start, pause or clock step | Unchanged: it is P4's bound. The documented minute after a long downtime was added. | `UnconfirmedDowntime` |
| Order after a sender's restore or clone; pools | Unchanged. Pools are bug 5.16. | `OrderAcrossOutboxes`, `OrderInPool` |
| A confirmed access rule is lost | Only if its node was restored since the rule's command. In addition, as many hubs as a group's majority were removed or restored since then; or the run's restores set no mark, and the node replaces its secret. | `RuleLostByMajority`, `RuleLostByUnnoticedRollback` |
| Any alert without an agent | `hub_clone` always fails, and `restored` needs a restore or a clone. Four health alerts of hubs stay unchecked. | `UncheckedHealthAlert` |
| Late `restored`; `unconfirmed` after a lost attach | Unchanged | `LateRestoreAlert`, `LostAttach`, `UnconfirmedAfterGroupLoss` |
| Falling mail fence, or an epoch without its predecessor | The cosigners' restore must follow the grant. | `EpochLostByAllSigners` |
| A home hub's old tip before its failback; a restored voter | Unchanged | Not counted |
| The final exchange is repeated without limit | At most five times, and only if each failed message's own sender or recipient recovered late. | `RecoveryAfterHealing` |
| An agent that no store has any more | The driver creates it again, and all checks apply ([41.1](bugs/41.1-checker-expects-erased-agent.md)). | `AgentLostByAllStores` |
| Delegation runs restarted all consumers, and gave mail for sub-agents 60 s | Deleted. A claim whose chain may have ended must finish once the chain is removed. Only pending mail for a sub-agent that a restore lost is dropped. | `MailForLostSubAgent` |
| The driver ends a `conflict` | Unchanged: an operator must. | |
| Any expired update without a logged answer | Unchanged | `UnloggedExpiryOfUpdate` |
| Pins are lost in a restore; a revoked key that was claimed before | Unchanged: P2 allows both. | |
| `sender_restored` after any restart and an incomplete import | Only after a crash and a recovery, for a message that was neither transmitted nor created with `retry`. The history does not show whether a repeated call was the first to be stored. | `PossiblyLostCancellation` |
| A lost entry after any hub of the view left the group | That hub must also have been stopped or paused, or had a faulty path to another hub, since the entry's last confirmation. With the rolled-back members it must make a majority. | `EntryAtUnreachableFormerMember` |
| Lost claims and `unconfirmed` alerts of a cloned agent; a fork after a lost rotation; a peer that the history lacks | Unchanged | `ClonedAgent`, `ForkAfterLostKeyEvent`, `UnidentifiedPeer` |

The last three rows came later, and failed none of those seeds or of the first 420 of the scenarios. `PossiblyLostCancellation` applied in 7,
`EarlierIncompleteEntry` in 3, and the other new variants in none.

## New checks and workloads

`NoSilentLoss` has two exemptions. `LostMailOfForkedSender` needs a fork after the copy's key. `LostMailAtFaultyHub` applies to a copy that
never reached its recipient, if any hub was restored, the federation changed, or the copy was corrupted. The check omits tasks' messages and those that have expired by the run's end.

The check of waiting mail exempts a message whose record an emergency rotation or a clone followed (`RevokedSendRecord`). Such a message needs no dead letter if its recipient had it
before that rotation (`RevokedEndorsement`). A watermark no longer makes an entry incomplete, so it explains a failure
only if the sender has recovered too (`RepetitionBelowWatermark`).

A channel's checks have one exemption, `UnnoticedRestoreOfChannel`: its owner is unprotected, or one of its agents may have lost a key event (bug 4.9). It applies to the whole run.

No task may change over 2 s after its deadline, and none may be open beyond it at a run's end.

The [scenarios](../docs/simulator.md#scenarios) cover what the known bugs needed and no seed did. Their first failures were
the driver's: it reused a key that was still live. Its first wait for the broadcast's retention, 200 s, was below the minimum of 10 minutes.
They then found [26.3](bugs/26.3-restore-revives-earlier-outcome.md), whose exemption, `OutcomeOfEarlierSend`, ended with its fix. 420 seeds take about 70 s of CPU time.

## Tests that had been loosened

| Commit | Test | Now |
|---|---|---|
| `6a0ce2f` | `agent_with_work_precedes_the_idle_agents_of_its_node` | Waits 2 s again, not 30 s. |
| `6a0ce2f` | `each_agent_reattaches_on_its_own_link_after_a_hub_wipe` | Keeps its extra second. After the first, all 50 agents are attached, but only 49 have their own link. |
| `6a0ce2f` | `backup_from_between_a_recovery_and_its_import_sets_the_mail_fence` | Keeps its wait, which makes the fault happen. |
| `4e28c97` | A move from a dead hub accepts either outcome. | Two scripted tests, `whole_node_leaves_a_dead_hub_*`, each force one order and assert its outcome. |
| `b0e06d0` | `frequent_counterexamples_are_found` | Not restored. The search for `AgentReadNeedsQuorum` passed for a while, but none of its 5,000 seeds failed at `5c075a84`. The driver must reach that case more often first. The rule's scripted test remains. |
| `f4e4a02` | `rotations_expire_after_twice_the_notice_ttl_and_evidence_does_not` | Checks 9 s before the retention ends, not 59 s. It still waits two minutes, since a clock step counts after one. |
| Several | Uses of `prevent_failover` | The move, two rotation tests and the misdated bulletin also run with a failover. The other tests do not. |
