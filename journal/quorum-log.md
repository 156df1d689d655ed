# One quorum log per group

## Problem

In 0.3 a report was stored at two hubs, and confirmed once a majority stored the primary's signed rollback counter ([session-log.md](session-log.md), bug
[4.2](bugs/4.2-report-confirmed-before-its-counter.md)). That took two consecutive syncs and a signature, twice per message, and half of all CPU time. A slow backup
made its group 100 times slower. A failback copied whole entries, and stopped mail for 16.6 s with a day's claims. One hub's restore beside another's restart lost the log
([39.1](bugs/39.1-hub-restore-fails-crashed-nodes-mail.md)).

The replacement is Viewstamped Replication in which every start counts as a possible rollback. Its rules were model checked for 2 to 6 members before we built it.
[docs/protocol/quorum-log.md](../docs/protocol/quorum-log.md) has them, and [quorum-log-review.md](quorum-log-review.md) the independent check of the code.

## What it gained by itself

`5208619` against the same commit with the quorum log: six hubs, six nodes and the lab on 8 otherwise idle cores, with one disk whose syncs take 0.5 ms. 10,000 agents, Zipf traffic, 1 KiB, 14 s.
Three alternating runs. "Spare" is a fourth follower that gets each batch at once.

| | Two hubs and a counter | Quorum log, with a spare | Without one |
|---|---|---|---|
| 833/s: handler p50, ms | 7.2, 7.8, 7.7 | 6.3, 5.7, 6.0 | 5.9, 6.2, 5.9 |
| p99, ms | 13.6, 14.7, 15.7 | 12.2, 10.9, 11.8 | 11.9, 12.5, 11.1 |
| Hubs' CPU per message, ms | 3.12, 3.13, 3.17 | 2.90, 2.73, 2.83 | 2.45, 2.58, 2.42 |
| Their syncs; frames | 7.7; 26 | 7.9; 26 | 6.6; 23 |
| 100/s: handler p50, ms | 6.9, 6.6, 7.4 | 5.0, 5.5, 5.4 | 5.5, 6.1, 5.7 |
| Hubs' CPU per message, ms | 5.0, 4.7, 5.2 | 4.3, 4.5, 4.4 | 4.1, 4.5, 4.2 |

I had expected half of the CPU time to go, since the profile charged that much to the log and the counter. But the profile charged wake-ups and syncs, and the signatures were only a small part of them.
A majority still has to wake up and sync for each confirmation. The gain is in the latency, and in what a slow or failed member costs.

`limits/aged-log-failback.toml` had a longest wait of 0.43 s with an empty log and 0.51 s with 1,800,000 claims, against 0.5 and 16.6 s (one run each).

## How many followers get a batch at once

On the quiet machine above, the spare follower costs a sixth of the hubs' CPU time and gains nothing. On [40 machines](main-job.md), whose hosts took up to 60% of their CPU time, it does (one run each):

| `overhead_ms` p99 | Before the fault | Failover | Outage | Failback |
|---|---|---|---|---|
| Always a spare | 211 | 321 | 180 | 248 |
| Never; the others after at least 3 ms | 274 | 781 | 384 | 484 |

So a primary uses the spare for 10 s after each overdue confirmation. My first version ranked the followers at every acknowledgement. Equally near ones then
overtook each other during one batch, and nearly all got it at once: a lone message cost 15.3 syncs. They are now chosen once, when the batch is written.

## Where we left the model's rules

| Decision | Reason |
|---|---|
| A clean follower replays batches across a view change. The model has every follower compare fingerprints. | Under load a few hundred busy agents make all 256 buckets differ, and each differing entry travels whole: the 16.6 s. The comparison is needed only because an interrupted copy changes entries under an old position, so a durable flag now records that. The replay still ends with a comparison of the root fingerprint. |
| The receiver opens the feed, and pages travel in it. | 0.3 pushed reports on one link and pulled pages on another, and needed `has_gap`, `reported_agents` and `readable_number` to order them. One link gives the order, and ends when either process does. A follower opens its feed with its promise, so it costs no round trip. |
| A copy applies batches as they come. | The simpler way is to copy first and replay afterwards. With a log of gigabytes the batches could outgrow their buffer before each attempt ends. |
| There is no `Accept`. | The install at a majority is the acceptance. That saves a round trip and a sync. |
| Absent former members count as rolled back. The model needs a majority of the former group, or all but the removed member. | With three of six hubs gone for good, 0.3 recovered through one change of the group. The model's rule would wait for ever. |
| The pre-vote needs enough trusted voters. | Otherwise its promises would end the running primary's installs, and leave the group unable to choose a log. |
| An untrusted member takes over without nodes if the home hub is away. | Trust comes only from a view. A rolling restart during an idle hub's outage would have left no trusted member. |
| `StaleState` and a resumed session wait for no confirmation. | The first is true whichever primary says it. I made the second wait, as the model does, and a scripted test showed that a redial then failed without a majority, which 0.3 survived. |
| At first only a primary raised its counter for reports. | With followers too, one message a second would cost 36 syncs. I thought that a surviving follower's position said more than a counter. The review showed a rollback that only followers' counters reveal, so they raise theirs too. |
| After an upgrade only the former primary's log has a position. | A restarted backup's log never sufficed in 0.3. The first view needs all members, as any cold start does, so no rule for an absent one is needed. |

Not built: a comparison of ranges within an entry. A hub that is further behind than the 16 MiB of batches still copies whole entries, but in the background. Entries' heads are now in memory
at six hubs instead of two, about 150 bytes each.

## What got worse

The new log tolerates any three of six hubs, where the old one depended on a particular two. With four restored, the old one survived if those two were the others, and the new one
needs the primary's process ([57.3](bugs/57.3-cosigners-restore-fails-crashed-nodes-mail.md)). A majority that is rolled back in place by under a second goes unnoticed
([4.9](bugs/4.9-session-log-of-a-rolled-back-majority.md)). Every cosigner sees the time of each claim.

## Two further ideas

Commit `93232ef5` has both behind environment variables. The figures are the handler's p50 at 833/s, in ms, from the runs that the host did not disturb.

| | As built | The primary holds the envelope | The report precedes the node's sync (unsafe) | Both |
|---|---|---|---|---|
| p50 | 5.3, 6.0 | 4.9, 5.2 | 4.3, 4.5 | 4.0, 4.0 |
| p99 | 10.4, 12.0 | 8.8, 10.6 | 8.0, 8.6 | 8.2, 8.3 |

**The primary holds an envelope until its sender's report is confirmed.** That gains 0.4 to 0.8 ms beside the hub, and one of three round trips for a distant node. It saves no CPU time.
The prototype holds any amount. A bound needs the node's queue too, as a fallback, so the rule would exist twice. It also moves mail into a hub exactly when that hub has lost its majority.
A safe version must refuse a transfer whose version is not above the one in the latest login, since its report may have been dropped with a marker in it. We left it out.

**A report leaves before the node's sync.** The unsafe prototype is the upper bound, and a safe version gets at most half of it.

- At the sender none exists. In history A, the node reports version `v + 1` and crashes before its sync. In B, it syncs, transmits, and is restored to `v`. All disks are equal.
  A must cause no recovery, and B must ([4.7](bugs/4.7-restore-that-loses-only-sends.md)). To redo the commit, the report would have to carry the message.
- At the recipient, a report could carry an encrypted record of the claim and its consumer. Redoing it equals a restore to just after the claim, which is already tolerated. That would save one sync,
  about 0.5 ms or a tenth, for a second way to create inbox rows and several times the log's bytes. It was neither modeled nor built.
