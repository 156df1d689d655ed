# The audit of release 0.4

A model that wrote none of the product listed what the brief and the manual promise, and compared that with [the black-box audit](../tests/audit/README.md).
It added the missing workloads, recorded every call on real processes under faults, and checked the record. It read product code only to trace findings.

No run processed a message or a file twice, lost one that was reported as `delivered`, joined the output of two attempts, or accepted a revoked key, token, sender or chain.
The defects lay in channels, in one cost of a revocation, in three sentences of the manual, and in the audit itself.

## Runs on the final code

All 17 runs of `3e63309c` passed. They used the `dev` profile, which is optimized and has assertions, on 26 shared cores at a load average of 230 to 670.
Together they made 1,173,974 HTTP calls, with 244,178 numbered sends and 198,887 handler runs, under 429 faults of 58 kinds. Most of the other sends were meant to be refused or to expire.

| Arguments of `scripts/test-audit` | Seeds |
|---|---|
| None | 1, twice |
| Those of the stage `audit-extra` | 1 |
| `--scenario general --long-faults`, `--duration` 120 to 300; 108 with `--overload` | 28, 103, 108, 111, 197 |
| `--scenario failover --duration 300 --rate 100` | 106 |
| `--scenario replicas --duration 240 --rate 200` | 107 |
| `--scenario features`, `--duration` 200 to 360; 114 with only restored senders and directories | 101, 102, 109, 114 |
| `--scenario replica-features`, `--duration` 200 and 300 | 104, 110 |
| `--scenario evacuation --duration 300` | 105 |

Two more were planned, and not started for lack of time. The later `3b765cef` changes the node's inbox. With it, at `39380275`, the default run and `--scenario features --seed 121` passed too; the counts omit them.

## Promises

The cases are those of the final runs. The audit's [table](../tests/audit/README.md#checked-promises) has the smaller promises.

| Source | Promise | Cases |
|---|---|---|
| P1 | No notice is signed, or served, for a shorter tip. | 13,117; 11,073 |
| P1 | A restored hub without a quorum withholds, and then answers `unverifiable`. | 244; 7 |
| P2 | An accepted message's notice names its tip, and is fresh. | 198,887 |
| P2 | A node rejects a key once it has seen its rotation, on arrival and in the inbox. | 183,300; 24,618 |
| P3 | A restored agent notices, and continues no task. | 483; 452 |
| P3 | Two copies raise `clone`. | 72 |
| P4 | No handler runs twice. `delivered` means processed. | 198,887; 183,091 |
| P4 | A failure without `may_have_been_processed` was not processed, also after a cancellation. | 8,573 |
| P4 | An outcome is final in time, and stays so. | 55,116; 482,813 |
| P5 | A fork becomes evidence, which raises `duplicity` everywhere. | 8; 64 |
| `guarantees.md` | Crashes, pauses, partitions, hub restores, takeovers and evacuations fail no message and no task. | 76,160; 4,792 |
| `guarantees.md` | Mail flows while a hub, a path or a replica is down. | 2,034 |
| `guarantees.md` | A node's restore, also with up to three hubs, fails only its claimed and lost messages, and its tasks. | 26,849; 490 |
| `guarantees.md` | A restored sender's waiting mail is processed once, in order, and reported `delivered`. | 13 restores, each with 1 to 150 lost messages |
| `api.md` | Streams keep their order. | 192,295 |
| `api.md` | A transcript has no silent gap and joins no two attempts. Without a restore it is complete. | 893; 644 |
| `files.md` | A file arrives once, with its content. | 2,415 |
| `delegation.md` | A valid chain is shown. An ended one never is, also after restores. | 2,692; 3,249 |
| `channels.md` | One order, each post once, no silent or needless gap | 94,779; 94,783; 94,422 |
| `channels.md` | A removed member neither posts nor reads. | 8,826 |
| `revoke-access.md` | Blocks and revoked tokens survive restores, rollbacks of `secrets/` and takeovers. | 6,802; 36,488 |
| `replicas.md` | One replica serves each term, takeovers raise an alert, and rules survive. | 89; 59; 95 |
| `survive-a-lost-hub.md` | A node's agents leave a lost hub, with an alert. | 9 |
| `security.md` | No hub's file and no log has a payload. No store, backup or log has a secret. | 5,324; 9,427 |
| `monitoring.md` | Each alert has its documented cause. | 1,886 |

### Not exercised

| Promise | Reason |
|---|---|
| Everything about a dishonest hub, channel owner or delegate, and the "Cannot" column of `security.md` | The binary has no dishonest mode. |
| Power loss, full or failing disks, memory snapshots | SIGKILL keeps the page cache. |
| Scale: 8,000 agents, 5,000 emergency rotations, 40 hubs, aggregation, areas, quotas and floods | A run has 6 hubs, at most 56 agents and at most 200 messages a second, apart from the overload experiment. |
| Every time bound but P4's and the tasks' deadlines, such as a takeover "within a second or two" | The machine was saturated. A wait fails after 120 s. |
| Channels, files and transcripts under clones, emergency rotations or a restore of all hubs | Those faults run only with plain messages and tasks. |
| A worker's input through transcripts, questions, checkpoints, suspensions, child tasks, eviction | Only the requester reads a transcript. |
| Files over 1.5 MiB, in tasks or in dead letters; `file_quota` | No step has them. |
| Chains of over two links, their expiry, `allow_delegates`, channel membership by delegator, retention | The same |
| Unverified dead letters; endorsements of more than 150 messages or of mail that has waited under 2 s | The same |
| A revoked default token or invitation; the access list of a node with standbys after a rollback of `secrets/` | Only named tokens are revoked, and only single nodes lose `secrets/`. |
| Evacuation with sub-agents or without the secret; a hub that never returns | The lost hub returns after the moves. |
| Upgrades, backups to buckets, the libraries, A2A, MCP, the directory | The audit uses one binary and its own HTTP client. |

## Findings

Before the final runs, 73 runs on earlier commits made over 3.9 million calls under more than 1,800 faults. 28 of them failed, each for one or more of these causes, or for a mistake in a new workload's first version.

### In the product

| Finding | Seeds | Result |
|---|---|---|
| A channel's read had `follows_gap` although no post was missing, about once in 600 reads. | Every first run | Fixed ([95.1](bugs/95.1-channel-read-reports-false-gap.md)) |
| A member that a restored owner added read the posts from the time of its removal. | 13, 27 | Fixed ([95.3](bugs/95.3-added-member-reads-regained-posts.md)). A member of the backup keeps its earlier start. |
| A delegation's revocation just after the loss of a hub was a recovery, which ends the delegator's tasks. | 2 | Open ([95.2](bugs/95.2-detached-revocation-ends-tasks.md)) |
| A restored hub raised `restored` again for a node's real restore of three minutes before. | 55 | Not fixed, and not traced. The alert is true, but a scripted test requires that it is not repeated. Three attempts with a delayed catch-up did not reproduce it in the simulator, so it has no bug file. |
| An emptied node, whose agents had moved, asked for `--lost-rotations` in `wait_reason` for half a second, and then attached without further rotations. All hubs had been restored earlier. | 197 | Not fixed, and not traced. |

### In the manual

| Finding | Seeds | Result |
|---|---|---|
| `guarantees.md` said that a node's restore with three of its group's hubs costs no more than alone. With three cosigners, its agents wait for the operator, as the runbook says. | 28, 31 | The row is corrected, and so promises less. It was new in 0.4. |
| An evacuated hub that was cut off served its last notice of an agent whose new hub had signed a later tip. P1 holds, since it signed nothing and could not know. | 66 | Stated as a limit. `served_tips` holds such a hub to the tips from before its isolation. |
| A post that had ended as `outcome_unknown` was appended for all members 58 s later, when a stalled link resumed. The manual said that only absent members may have it. | 46 | The sentence is corrected. |

### In the audit

Each of the first four could fail a run of the default scenarios.

| Mistake | Seeds | Correction |
|---|---|---|
| A run of over ten minutes queried expired messages after their documented retention, and took `sender_restored` for a changed outcome. | 9501 to 9505 | It queries each message only within its retention. |
| `message_order` lacked the limit for a busy owner ([5.16](bugs/5.16-update-leaves-stream-order.md)). | 67 | It skips an update that came in a response beyond `max_in_flight`. |
| It waited for ever when overlapping faults restored a node and three cosigners. | 28 | It runs `agent recover --lost-rotations`, in that case only. |
| `alert_causes` refused the repeated `restored` above, which matches the alert's documented meaning. | 55 | It accepts one from a hub that the same fault restored to before that node's restore. |
| `post_gaps` lacked the 10 s after which an author counts as unavailable. | 31, 34 | A gap after such a wait is allowed. |
| `removed_members` dated an unconfirmed post by its call. | 46 | It judges others' posts only if they were confirmed. |
| The streaming worker never renewed its lease, so on a slow host no attempt finished. | 42, 44, 49 | It renews it. |

All of these but the last, the change of `served_tips`, and the exemption of 95.2 in `recovery_causes` make the audit accept more. Nobody but their author has reviewed them.

One exchange during a failover took 58 s. Its last message followed a lost one of a restored node to itself, which matches the stated wait of 60 s for an erased body.
Another took 20 s after the kill of a transit hub, on a machine with a load average of over 200. Neither breaks a stated bound.

## What made the difference

- **A check against needless reports.** The simulator checks that a skipped post has `follows_gap`, but not that `follows_gap` has a cause. The first run with that check found 95.1.
- **Applications that keep acting during a fault.** The earlier experiment changed a channel's members only while it was active. An owner that changes them at random times met the suspended state.
- **A slow machine.** Load averages of 100 to 670 stretched a default run from 3 to 15 minutes, and built the backlogs that exposed two of the audit's own mistakes.

Each new check detects a falsified history. Only `post_gaps` and `removed_members` among them have failed against a faulty binary.
