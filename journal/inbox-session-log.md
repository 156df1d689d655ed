# The inbox and the session log

## The problem

A recovery failed every unfinished message of the agent, in one step and one commit of any size. In `node-restore.toml` that was 71% of the
backlog. The session log says which messages were claimed, but it moves each confirmation a round trip further away.

## Checks at the claim instead of a scan

| Option | Result |
|---|---|
| Scan the backlog in the recovery's commit | The old way. The step grows with the backlog, and the imported claims arrive only after that commit. |
| Store a marker, check it at each claim, and sweep under the step's budget | Built first. It remains for retired and duplicitous agents, and the same sweep applies a new block. |
| Fail the claims in memory, and ask the imports at each arrival and claim | Chosen for recoveries and conflicts. No scan is needed. |

`node-restore.toml` now delivers 979 of 983 backlog messages and 10,087 of 10,093 others. `site-crash.toml` fails nothing.

A confirmed version does not imply a confirmed claim: a later epoch confirms the version although the report was lost. So each attach reports
the stored claims again. Each of the four rules of the inbox has a script that fails without it.

## Claims ahead

With `max_in_flight = 1` and the backup 80 ms away, one confirmation per message allows 12 a second. Claiming a fixed 64 ahead would fail 64
messages per slow consumer after a restore. The count is therefore the ratio of two measured times, which is 0 for the 300 ms handlers of
`node-restore.toml`. `serial-consumer.toml` delivers 606 messages a second.

Three details came from pools. All consumers claim for their present demand before any claims ahead. Claims ahead return to the queue when a
handler takes over a second, or 64 messages would wait behind it while other consumers are idle. And a task's message is never claimed ahead,
because its claim opens the task and picks its owner.

## Receipts in transit

`cloned-identity` missed its 99.5% on busy machines. A recovery revokes the key of every receipt in transit, and the recovered node knew only that it had claimed those messages.

| Option | Result |
|---|---|
| Log each outcome like a claim | Not built. It doubles the log's rows at two hubs, and halves the messages that an entry covers. |
| Accept such a receipt under the revoked key | Not built. It breaks P2. |
| Offer an imported claim again to its consumer | Not built. It needs every settlement in the log, and does not help a clone's consumer. |
| Add deliveries to the settlement's report, and keep them in the primary's memory | Chosen. It adds 22 bytes, and no frame, row or sync. Their loss has the old effect. |

Our first guess at a reproduction was 300 ms between hubs. The old code passed that with one failure, since the rotation is as slow as the receipts.
Saturation reproduces it, because key traffic passes queued messages. With 8,000 agents on three cores, and a median latency of 2 s:

| `outcome_unknown` among 5,913 messages | `d4bbb304` | `c754634b` |
|---|---|---|
| A handler had run | 122 | 0 |
| Claimed, and never offered | 117 | 162 |
| Delivered | 95.9% | 97.2% |

**So the scenario still fails there**, and will with nodes 300 ms from their hub. The second row is the rate times the confirmation time, once for the kill and once for
the takeover. No other process can know whether a confirmation in transit arrived, so at 100 messages a second a round trip of 300 ms uses up the 30 failures that are allowed.
Under saturation, most of those claims probably had no confirmation yet. A primary that told the next process its last confirmed version could save them. That is not built.
The later fix of [7.13](bugs/7.13-unoffered-claims-fail.md) takes the third option, with the open claims in the primary's memory.

The unchanged scenario showed no gain. It saturates 8 cores in builds without link-time optimization, and all four runs failed: `d4bbb304` delivered 99.2% and 98.1% at a median
latency of 0.9 s, and `c754634b` 98.2% and 96.9% at 1.7 s. The runs did not alternate, and we have not traced the higher latency. In the last run, 122 failed messages had reached
a handler. Their acknowledgements probably reached the node or the primary too late.
