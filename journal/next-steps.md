# Missed targets, and what to build next

`docs/performance.md` has the figures. This is what remains, most important first.

## Before the release

| What | Next step |
|---|---|
| Any agent's token can use up its invitation's share with sub-agents ([87.6](bugs/87.6-sub-agents-use-up-the-share.md)). | Make their creation a right that the operator gives a token. |
| A planted backup in a bucket is restored (89.2). | Authenticate backups with a key from `secrets/`. |
| A file in a task's result or a dead letter breaks a client of 0.3 (86.5). | |
| Cases that are weaker than in 0.3 | [promises-against-0.3.md](promises-against-0.3.md) |
| Fixes that only their authors have checked | The reviews' own fixes ([access](access-and-upgrade-review.md), [organizations](organizations-review.md), [scale](scale-review.md), [lost machines](lost-machines-review.md)), their changes to checkers, and the limits on races |

## Scale

[scale-runs.md](scale-runs.md) has the runs.

| Required | Measured | What stands in the way, and the next step |
|---|---|---|
| 1,000 hubs: longest wait 10 s | 22.8 s; 28.6 s with a power loss, and 7.4 s before it | A hub's start under load. The final rules for races have not run on separate machines, and no run has lost a whole data center. |
| 25,000 messages a second through a hub with 500,000 agents | It forwards a fifth of that, and delivers almost nothing. | Its one thread. Receipts also lag far behind handlers in `limits/cold-overload`, which is not traced ([large-group.md](large-group.md)). |
| A fault adds at most 3 s. | An agent that rotates while its home hub is away waits for that hub. | Only the home hub signs notices. |
| Hubs' CPU per message grows by a quarter from 40 hubs. | 7 to 27% from 121 | Two handshakes per pair of hubs |

The choice of transit hubs is random, so the test of 47 broken paths exceeds its 30 s with about one seed in six. `limits/starved-hubs` has no group with three starved cosigners, since such a group missed its bound.

## Latency

| Required | Measured | What stands in the way, and the next step |
|---|---|---|
| Overhead on 40 machines: p50 30 ms, p99 150 ms | 28.5 to 41; 211 to 2,030. With 8 cores at the largest hub 16; 80 to 107. | CPU time on the busiest machine ([main-job.md](main-job.md)). Trace why its tail may be worse than in 0.3, and the two handovers per run. |
| `delivered` within one area: p50 35 ms | 46 to 60; with those cores 25 | The same |
| A lone message costs 30% less | See [Performance](../docs/performance.md#messages). | Frames and syncs ([cpu-per-message.md](cpu-per-message.md)). About 24 steps and 12 syncs remain ([lone-message-cost.md](lone-message-cost.md)). |
| 200 streams of 50 tokens a second, at most 100 ms late | Met from one agent. From 200 agents the p99 is 105 to 115 ms, and across 80 ms 139 to 151. | One envelope for the chunks of many tasks ([token-streams.md](token-streams.md)) |

TCP's slow start is unmeasured, since the test network's MTU was 60,000. Holding an envelope at the primary would save a distant node one of three round trips ([quorum-log.md](quorum-log.md#two-further-ideas)).
The runs on 40 machines predate resumed sessions, the machine thread and the congestion windows.

## Peak load

[peak-load.md](peak-load.md) has the runs.

| What remains | What stands in the way, and the next step |
|---|---|
| The rates of six hubs, one hub and one node | Cache misses on each machine's one thread ([several-cores.md](several-cores.md), [node-throughput.md](node-throughput.md)). Four node processes take twice as much as one. The relay is not spread over threads. |
| 20,000 messages a second into one node have a p99 of 1 s. | The rate holds, but a third as many sends are first refused with `backpressure`, and the hottest recipients make the tail. |
| The key leak's mail has a p99 of 5.5 to 6.9 s. | It waits for the home hub's return and its catch-up ([key-leak.md](key-leak.md)). One revocation p99 of 4.6 s is not traced. |
| Other mail during 20,000 rotations at once | All cores are busy, and mail of a rotating agent waits twice as long as the rest. Untried: sign the rotations of recently active agents first. |
| Overload | Mail that shares an overloaded node waits with it. A restarted sender retransmits its backlog, paced, instead of probing. Mail for an agent that is only attaching is still stored ([overload.md](overload.md)). Send records lowered the goodput by about 15% in one run ([endorsements.md](endorsements.md)). |
| Steps that grow with the agent count | A process's start, an acting primary's loading of notices, `wake_queues`, and two checks in a node's status ([node-sessions.md](node-sessions.md)) |
| Bounded state | The two-hour soak has not run, nor one with a small page cache. In three minutes the hubs' memory still grew ([bounded-state.md](bounded-state.md)). A node with 100,000 agents took 2.33 KiB for each, against 2.28. The hubs of `hub-restore` peak at 2.5 GB, up from 1.96, which is not traced. |

## Standbys, files and workers

| What remains | Notes |
|---|---|
| A lost machine costs at most 3 s. | 1.5 to 3.3 s on separate machines, not traced ([replica-machines.md](replica-machines.md)) |
| A standby adds at most 3 ms. | Within that on one machine at 200 messages a second, and not shown on separate ones |
| Replicas | A restart copies the whole store. A new store format needs one restart without a standby. |
| Files at 200 MB/s, without delaying small messages | 136 to 193 MB/s, and small messages take twice as long. Hashing, upload, transfer and download do not overlap. Both nodes must be online together, and A2A holds a whole file in memory ([files.md](files.md)). |
| Workers | MCP still tracks questions by itself, Rust has no OpenTelemetry, and an agent that has used `request` keeps its own poll. Random runs have no retries, suspensions or children. |
| Endorsements | Tasks, files over 256 KiB and more than about 100,000 waiting messages per agent get none, and that overflow raises no alert. |
| Channels | A post travels once per member, not per node, and a fork yields no evidence or alert. |

## Unfixed bugs

The [known issues](bugs/known-issues.md) rank them, and each [bug's file](bugs/README.md) says what a fix needs, or why none exists.
CI skips only the slow test of 29.11. [promises-against-0.3.md](promises-against-0.3.md) lists the cases in which 0.3 did better.

One fix was withdrawn, and is in the history only: `15d92a09` for [7.13](bugs/7.13-unoffered-claims-fail.md).

## Failing seeds

Of 26,000 new seeds of all kinds, on four commits up to `110086a6`, 5 failed. [checker-review.md](checker-review.md) lists them. A seed replays only while the machines and the simulator are unchanged. None got an exemption.

The open causes are [55.1](bugs/55.1-joined-group-counts-as-restored.md) (by its symptom only), [70.2](bugs/70.2-withheld-claim-blocks-reused-key.md), [70.3](bugs/70.3-late-counter-discards-later-log.md) and [70.4](bugs/70.4-retry-matches-expired-import.md).
In 55.1's seeds the cosigners' restores were under a minute old, so its fix does not apply to them.

At `d6bb1818`, seed 760000588 raised `unconfirmed` without a cause that the checker knows. In a group of two, the home hub was wiped just as it sent an attach's reply, and the other hub falsified its counter.
The group dropped its log, and the node had never seen the attach. The exemption `LostAttach` does not count a dishonest member, and we did not widen it.

Seed 20854, one of 4,000 more at `f4839dca`, has no bug file or test yet. One of two hubs was restored, installed the other's log, and was killed before it had compared its own counter.
At its next start it counted as restored in every group again. The other hub was wiped just then, so the group discarded a log that was intact. That errs on the safe side, but breaks the quorum log's first invariant.

At `caeffa21`, 10 of 50,000 failed, seven of them quorum seeds. Seed 600010154 was an error of the checker that we have not confirmed as fixed: it required a claim's digest in a batch although the
members had stored a horizon that covers it. [The review of the quorum log](quorum-log-review.md#seeds-that-still-fail) lists other earlier failures.

## Checks to repeat

| Check | What we know |
|---|---|
| 200,000 seeds | The last run of that size was on 0.2. |
| `scripts/test-audit --seed 197 --duration 240 --rate 60 --long-faults` | On 0.2, in one of two runs, a `retry` just after its node's crash failed as `outcome_unknown`. That matches [2.11](bugs/2.11-earlier-recovery-fails-new-mail.md), but we did not confirm the recipient's mail fence. |
| Rule removals and fuzzing | No seed below 5,000 exposes the removal of `AgentReadNeedsQuorum`. The last long runs predate 0.3, whose new rules have no switches. |
| The model of the quorum log | It lacks the [rules that we changed](quorum-log.md#where-we-left-the-models-rules), and the first view after an upgrade. |
| `test_resumed_worker_skips_the_answer_to_another_attempt` | It hung once in about 130 runs, with the request back in its queue. It did not recur in 340 more, and is not explained. |
| `network_of_another_file_delays_the_links_and_is_not_overhead` | It once counted no syncs of hubs in a phase of 1 s, on a loaded machine. Its phase now takes 5 s. We did not confirm that a late sample was the cause. |
| `emergency-rotations` at full size | Only a copy of 70 s has run on a quiet machine, where it passed. |
| `replica-loss` | One of five runs never finished its drain, on an overloaded machine. No logs were kept. |
| The audit's `check_outbox_durability` | It failed once, through bug 19.3, and can again. |

## Wide exemptions

An independent model compared the checkers with the open bugs. These exemptions are still wider than any of them:

| Checker | Counted | Not counted |
|---|---|---|
| Simulator | All facts of clones, health alerts, and late or repeated `restored` alerts, among others | [Three conditions](simulator-exemptions.md) on old tips and restored voters |
| Lab | Clones, corruption, lost hosts and killed consumers excuse failures for the rest of a run. | About ten conditions |
| Audit | | Six conditions |

No test bounds the counts.

## Other possible wrong answers

| Finding | What we know |
|---|---|
| A plain message can fail as `restored` after a clock was days ahead. | The design lacked this limit ([2.12](bugs/2.12-fast-clock-runs-twice.md)). |
| Under a requester's fast clock, a task can end late at its worker. | The delay is the time that the request waited for its claim ([5.15](bugs/5.15-late-outcomes-and-deadlines.md)). |

## Leads

Independent models read these in the code, or saw them once. None has a test.

| Area | Lead |
|---|---|
| Replicas | `node backup` at a replica that has left the set succeeds with old data. Promoting an old store that holds an unreleased key event could fork a log. The fixes of 71.1 to 71.5 are not in the model. |
| Keys | A forced move by a copy that cannot reach the primary is protected only by a delay of 2 s. `GET /tasks/{id}` returns a result that took effect before the node saw its key's revocation. |
| Groups | After `PrepareMove`, broadcast shares may be charged to a placeholder invitation. With one of four hubs down, a step of all clocks by 30 minutes stopped mail, probably as 7.11. Stale clock reports may make a paused hub resign. |
| Access | `restore --empty` forgets former access keys. An agent that is regained late, after a restart, still displaces a new alias (18.2). Two nodes of 0.1 with one secret may revoke each other's tokens at the upgrade. |
| Resources | At 50 KB/s, a small message waited 79 s behind another pair's 4 MB, perhaps in the test's proxy. A full node may make its hub delete an offline sender's mail while the queue awaits new copies or an owner. A cancellation once waited with "inbox is at its limit" at a nearly empty inbox. |
| Messages | A withdrawal is ignored for a claim that no consumer has seen. A stale `Rejected` receipt may replace a stored `Finished` one. After `sender_restored` for a reused key, the reply to its first content had `reply_to`, not `late_reply_to`. The fix of 33.3 may put a delayed copy ahead of its withdrawal. |
| Relay | One unverifiable sender's full queue may block others. Stale retained logs may reroute an envelope in a loop. |
| Federation | A move during a failover got 503 with an empty reason. Rate-limited requests for versions may be repeated only on a new link. |
| Clients | Rust text that escapes to over 33 MiB. After a listing, `cancel_message` may cancel another process's message with the same key. |
| Checks | The audit does not check that an awaited session log is the backup's, and never runs `agent recover --lost-rotations`. Simulations with the real store are not deterministic. |

## Sub-agents

Hubs keep each retired sub-agent's log for ever, and peers its pin for 12 hours. Nothing retires one that a restore has lost ([delegation.md](delegation.md#sub-agents)). [The review](organizations-review.md) lists what is open.

## Other misses

The figures below are from 0.2.

| Miss | What we know | Next step |
|---|---|---|
| `cloned-identity` misses its 99.5% on saturated machines. With nodes 300 ms from their hub, so does `node-restore` its 99.9%. | Each claim whose confirmation is in transit fails ([inbox-session-log.md](inbox-session-log.md)). | Tell the next process the last confirmed version. |
| Small messages wait over 100 ms beside 16 MiB payloads. | | Fetch payloads apart from polls. |
| 5,000 rotations at once take 3.5 s or more, and the full drain was not measured again. Creating 100,000 agents takes 14.6 s, against 8.3 s with 0.1. | Not traced | Measure them on a steady machine. |
| No soak of two hours has run on the final code. A node's disk grows by 4.5 MiB an hour. | Pins are never evicted, since that would forget revocations. | |
| Hub, node and runtime grew from 38,388 lines to 59,867, and from about 490 constants to 650, tests included. The goal was fewer lines and half the constants. | Views, the session log, tunnels, the ledger and task ownership are new. The checkers stay apart ([two-checkers.md](two-checkers.md)). | Merge the hub's and the node's transmitters. |
| Random runs miss 13 of 57 rule removals within 10,000 seeds. | Each has a scripted test. | |
| The walkthrough and the design review predate failover. | | |
