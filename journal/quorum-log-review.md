# Review of the quorum log

An independent check of the [quorum log](../docs/protocol/quorum-log.md), by reading and in the simulator. The deviations from the model-checked design were not model checked again.
[replaced-tests](replaced-tests.md) lists the scripted tests that changed.

## Method

The monitors read each hub's disk after every sync, so no check relies on an acknowledgement. A view grows only after a majority has synced its log. The first clean log with a tag
is therefore that view's initial log, and both invariants are checked on it. Two clean logs at one position must be equal, which finds a wrong replay or merge at once.

The ordinary seeds soon roll back a majority, after which the invariants say nothing. The quorum seeds never do. They find most removals of the log's rules within
200 seeds ([testing](../docs/testing.md#rule-removals)). In 21,500 of them, an invariant failed once because of the product: [55.5](bugs/55.5-unreplicated-counter-empties-log.md), since fixed.

## Findings

| Finding | Found by | Fix |
|---|---|---|
| A follower's forged index near 2^64 aborted each hub that became the primary. | Reading | Such a view starts at index 0. |
| A forged tag above the proposer's number emptied the log, and a forged `Writer` outranked the real one. | Reading | Both are ignored. |
| A rollback in place of a primary and its idle followers went unnoticed, and a handler ran twice. Only the primary knew of its own. | Reading, then a seed | Followers raise their counters too. That costs nothing at a hub with traffic of its own. |
| A copy kept an unexpired claim that only the source's horizon covered. It can be a marker from an abandoned report. | Tracing a false report of the monitor | The entry is replaced. |
| A resumed session waited for a majority. | A test of 0.3 | It does not wait. |
| A primary on uniformly slow disks resigned endlessly while its backup was down. | A test of 0.3 | It is compared with the other followers. |
| The home hub never took over in a group that had shrunk to two during a failover. | Four seeds | A group of two needs no survey. |
| Outside the log: [55.1](bugs/55.1-joined-group-counts-as-restored.md) (open), [55.2](bugs/55.2-restored-home-never-confirms-version.md), [55.3](bugs/55.3-failback-serves-outdated-notice.md), [55.4](bugs/55.4-leave-overtakes-transfers.md) | Seeds, and a test | |

## The deviations

| Deviation | Result |
|---|---|
| Replay across views, with `is_dirty` | No failure. A replayed position is a prefix of a real log, and counts for no acknowledgement. |
| No `Accept` | No failure. A member that loses its install is untrusted, so the promises are the only votes that must coincide. |
| Absent former members count as rolled back. | It emptied a log in 5 of 14,000 quorum seeds, under the existing exemption. One restore suffices in a group of three, if the removed hub is silent for 3 s. |
| A lone tag can be refuted. | No failure. Refuting needs four trusted members of six, and is impossible among three. Otherwise a forged tag is believed. |
| A proposer merges under its own tag. | No failure. A forged index removes nothing. |
| A restored majority empties the log. | Weaker than 0.3; see below. |
| The first view from 0.3's logs | Only read. The entries of a log that was missing at the upgrade are lost, which causes recoveries but hides no restore. |
| `StaleState` does not wait. | No failure. A node commits a version before it reports it, so even an unconfirmed one proves the restore. |

## What is weaker than in 0.3

- A counter rises once a second instead of with each batch. If a majority is rolled back in place by less than that, nothing shows it, and a handler can run twice.
  One of about 40,000 ordinary seeds did that, with two of three hubs. The stated limit of bug 4.9 covers it, but the checker has no exemption for it.
- A follower's forged position makes the proposer read from it. By staying silent it then stalls the view change, as it could in 0.3 by requesting promises
  ([7.14](bugs/7.14-dishonest-hub-or-flood.md)). In 0.3 it could also make itself the primary and install an empty log, so it gains nothing. Neither has a test.
- A follower whose disk was full keeps an entry with a raised horizon, and its fingerprint does not show that. As the primary it fails more mail after a node's restore. This has no test.

## Seeds that still fail

Each occurred about once in 10,000 seeds, and none got an exemption.

| Failure | Cause |
|---|---|
| `task_ended` without a cause | A node and all its hubs were wiped ([4.9](bugs/4.9-session-log-of-a-rolled-back-majority.md)). That check does not consult the exemption for tasks. |
| `unknown_recipient` without a cause | All hubs were wiped, and the answer preceded the report of that restore (4.10). The check looks at the later time of the failure. |
| Mail is counted and never offered. | A node's backup holds messages whose predecessor it lacks, and their sender has finished them. Traced in one of three seeds, and fixed as [59.1](bugs/59.1-finished-message-waits-behind-gap.md). |
| A second `restored` alert | A group restore followed a node's recovery and its crash. Probably the crash undid the deletion of a restore mark. |
| An agent is missing, or a message stays pending. | Both of two hubs and a node were restored repeatedly. Not traced. |
| An agent stays `recovering` | Its node was wiped, and hubs were removed while it moved. Not traced. |
| `outcome_unknown` without a cause | The sender's node was wiped ten minutes into the run, and imported an incomplete entry. Not traced. |
