# Invariants and resource properties in the simulator

## Problem

Random runs did not find the removal of 20 of the 56 rules, nearly all of them failover rules. Such a removal breaks a promise only after
several further faults. A claim that the backup lacks, for example, runs a handler twice only if the primary loses its disk, the node is
restored, the receipt is lost and the sender resends. A simulator that cannot find these removals would not find a mistake in the same code either.

## Options

| Option | Result |
|---|---|
| More seeds | 200,000 seeds take 45 minutes on 8 cores, for each rule. Not tried. |
| Remove all rules at once, and bisect | Not built: each removal changes the timing, so the others' counterexamples vanish. |
| Replay every envelope at the end of a run | Not built: it covers only the rules about claims. |
| Check the conditions on which the promises rest, from the frames | Chosen. |
| New faults: held reports, receipts and logins; the loss of both logs; an exceeded claim quota; partitions that reset their links | Chosen, with two new foci. We did not measure them apart from the invariants. |

With both, 15 of the 20 were found, ten of them within 1,000 seeds. Two of those needed neither: their removal causes a false alert, which the
search had not counted. The driver was changed with knowledge of the rules, so this score overstates what it finds unaided.

## What the invariants found

| Finding | Frequency | Fix |
|---|---|---|
| A paused home hub missed a whole view, and learned of it only from the promises to its own next proposal. It kept serving notices for keys that had been revoked meanwhile. | 1 in 72,000 seeds | It discards its notices in that case too. |
| A login waited at an acting primary across another primary's view, and was then granted with an outdated state version. | 1 in 12,000 | See [session-log.md](session-log.md). |
| After a clock had been ahead, a restore of the whole group repeated a view number, and so an epoch. | 1 in 84,000 | The increment is random while the promise is ahead of the clock. |
| The two signers of an acting primary's round were restored together while the home hub was away. | 1 in 3,000 | None is possible with `t` signers. The limits had named only the case with the home hub, and now name this one. |

Our own mistake: the first check of epochs assumed that a higher epoch is the later one. After a restore of the whole group and a clock step it is not.

## The last sweeps

| Seeds | Failure | Fix |
|---|---|---|
| 1 in 200,000 | A handler ran twice without any restore. The sender withdrew an expired message with a copy whose expiry came from its fast clock, so the recipient took it for a new message. | That copy never expires later than the original. |
| 2 in 200,000 | A message failed as `outcome_unknown`, and ran after its successors once the recipient was restored again. | Every stored failure is logged before its receipt. |
| 1 in 36,000 | A restore brought back an attachment that was never acknowledged, and the running node entered `conflict`. | Only a later epoch supersedes a process. |
| 1 in 36,000 | Two of three hubs and the node were restored, and the third hub forged its counter. | The checker counts that hub as having lost it, since views assume honest voters. |

Our first scripted tests of the three product faults all passed without their fixes. Each needed one more condition from the trace.

## Disks and flow

Each of the four resource properties had a scripted test with fixed numbers. One test now draws the disks (2 to 12 MiB), the link rates, the latency, the
payload size and the inbox capacity from a seed. Seven of its first 200 seeds failed:

| Failure | Cause |
|---|---|
| A node with an almost empty inbox never had space again. | The redo log doubled its preallocation. The ledger does not count those zeros, and the write failed for good. It now grows by a quarter. |
| A backlog drained at one message per 100 s (four seeds). | The inbox was full of later messages. Each refusal made the sender repeat the whole backlog, with a longer backoff. |
| One step of a hub wrote over 6,000 rows (two seeds). | The deletion of answered envelopes had no budget. |

The first version of the test also failed because 6,000 deduplication records exceeded the sender's share of a 2 MiB disk. That is the intended
limit, so the backlog is now at most one message per KiB of the recipient's disk.

## Tests that failed once

We ran the whole test suite in a loop beside other load, and traced each failure. All were faults of the product.

| Test | Cause |
|---|---|
| An idle A2A task showed `canceled` after a restore. | The agent's state overtook the event of the failed carrier. The connector now queries the carrier first. |
| A store could not be reopened. | A child process between `fork` and `exec` still held the lock. It is now released explicitly. |
| `agent recover` ended in `conflict`. | The displaced copy recovered while the other imported its entry. We first looked for it with 1,000 random timings and an idle agent, which needs no import. The original failure's alerts were rate-limited, so we only infer that this was its cause. |
