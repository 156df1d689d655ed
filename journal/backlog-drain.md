# Draining a backlog of distinct pairs

## Problem

`drain-distinct-pairs.toml` took 24 s, against a requirement of 20 s. On a machine of about half the speed it had not ended after 3 minutes.
Saturation caused a view change, which moved the whole backlog to another hub and made all senders resend. That caused the next one, for 493
proposals in all. The [failure detector](views.md) that tells a busy hub from a failed one ended this; the changes below alone did not.

## Changes

| In the profile | Share of all CPU time | Change |
|---|---|---|
| Two scans of each queue, each through every run of the store | 9%, during the view changes | A queue with one envelope is read by key. |
| One acknowledgement deleted thousands of envelopes in one step. | | Deletions are a job within the step's budget. |
| Worker threads that spin without a free core | 2% in `sched_yield` | After a batch that the workers made slower, callers work alone for 1 s. |
| Receipts return to 640 nodes in no order. | | A link's queues take their turns in the order of the senders' hubs. |

We did not measure them one by one.

## Result

A copy with 23 hubs and 10,000 messages ran beside 0.1 at the same time, each on four cores.

| | 0.1 | Now |
|---|---|---|
| Drain, s | 7.4 | 7.6 |
| p99 of unrelated traffic, ms | 1,540 | 598 |
| CPU seconds of hubs; of nodes | 49; 79 | 60; 69 |

The full scenario was not repeated on a quiet machine.

## What is left

- The drain takes every core, so unrelated processes on the same machine wait for one at each hop.
- Each stream probes for its message about six times while the recipient is away for a minute. Finding those copies was an eighth of the hubs'
  steps. A longer backoff would also delay the repair of a lost receipt, so we left it.
