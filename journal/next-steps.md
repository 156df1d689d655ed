# Missed targets, and what to build next

`docs/performance.md` has the figures. This is what remains, most important first.

## Failing seeds

At `a2d012f9`, 2 of 200,000 seeds failed. A seed replays only while the machines and the simulator are unchanged.

| Seed | Violation | What the trace shows |
|---|---|---|
| 308203216 | P3 | The node, the primary and the backup were all restored to within their last counters, which is a stated limit. The checker probably misses it because the backup was then restored again, to a copy of its restored disk. |
| 305004653 | A mail fence fell. | The node was restored before it learned of the attach with the higher fence, to a state that had imported a complete entry. It had made no claim since, so the invariant is probably too strict. |

## Other possible wrong answers

| Finding | What we know |
|---|---|
| In one of two long runs of the audit, one message failed as `outcome_unknown` without a cause that the audit accepts. | It was a `retry` just after its node's crash, seconds after all hubs had restarted. Such a retry carries the recipient number 0, which a recipient with a mail fence fails. We did not confirm that fence, and the stated limits lack this case. `scripts/test-audit --seed 197 --duration 240 --rate 60 --long-faults` |
| A run on a starved machine, with a median latency of 47 s, had 52,544 `outcome_unknown`, and a task that was open after its deadline. | Not traced. The lab's leases may have expired. |
| The docs gained three limits that the design lacked, and the checker exempts them. | An acting primary's fact has only `t` signers. A tip that was signed under an old federation file is lost with its signers. A plain message can fail as `restored` after a clock was days ahead. The first could need `t + 1` signers while that many are up. |
| A proposer gives up on a log at the first refused dial if all nodes are connected. | A node that crashes before it reports again then recovers, although all disks were intact. The checker allows a proposer to give up after 1 s, which is wider than the limit. |
| A rotation that a hub learned in a catch-up is never republished. | Restores of all hubs can erase it from the broadcast. |
| A task's update can arrive late if its owner acknowledges the request and then dies. A worker's deadline from a fast clock stays late. | |

## Other misses

| Miss | What we know | Next step |
|---|---|---|
| Per lone message, hubs use 1.67 times the CPU of 0.1, and nodes 0.91 to 1.0 times. The targets are 1.5 and 0.85. | Wake-ups and syncs are near the protocol's minimum ([hub-wake-ups.md](hub-wake-ups.md), [node-cost.md](node-cost.md)). | Fewer syncs per message |
| `cloned-identity` misses its 99.5% on saturated machines. With nodes 300 ms from their hub, so does `node-restore` its 99.9%. | Each claim whose confirmation is in transit fails ([inbox-session-log.md](inbox-session-log.md)). | Tell the next process the last confirmed version. |
| A failback across regions adds about 1.5 s, and once 4.0 s, against 0.5 s. | Most of it is the copy of the log's last changes. | Repeat the prefetch just before the proposal. Open links and watch lists beforehand. |
| A backup is never replaced by a nearer one, and failback has no backoff. | `drain-distinct-pairs` had two view changes in one group. | |
| The highest rate is 1.5 times that of NATS, against 2. | The profile is flat. | |
| Small messages wait over 100 ms beside 16 MiB payloads. | | Fetch payloads apart from polls. |
| 5,000 rotations at once take 3.5 s or more, and the full drain was not measured again. Creating 100,000 agents takes 14.6 s, against 8.3 s with 0.1. | Not traced | Measure them on a steady machine. |
| The design target was run with 320 hubs, not 1,000. The hubs' CPU per message grew by 80% from 40 hubs. | [fleet-runs.md](fleet-runs.md) | |
| No soak of two hours has run on the final code. A node's disk grows by 4.5 MiB an hour. | Pins are never evicted, since that would forget revocations. | |
| Hub, node and runtime grew from 38,388 lines to 59,867, and from about 490 constants to 650, tests included. The goal was fewer lines and half the constants. | Views, the session log, tunnels, the ledger and task ownership are new. The checkers stay apart ([two-checkers.md](two-checkers.md)). | Merge the hub's and the node's transmitters. |
| Random runs miss 13 of 57 rule removals within 10,000 seeds. | Each has a scripted test. | |
| The walkthrough and the design review predate failover. Tunnels and tickets had no independent security review. | | |
