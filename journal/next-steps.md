# Missed targets, and what to build next

`docs/performance.md` has the figures. This is what remains, most important first.

## Wrong answers and weaker promises

| What | Next step |
|---|---|
| Cases that are weaker than in 0.3 | [promises-against-0.3.md](promises-against-0.3.md) |
| A sub-agent's handler can run twice after two restores (96.6). | See its [file](bugs/README.md). |
| A heavily overloaded node reports expiries up to 10 s late, and a mass rotation ends the tasks of detached agents. | Seen only in [the platform's run](scale-runs.md#the-release), and without a test. |
| Fixes that only their authors have checked | 94.2, 96.11 and 98.1, the last three changes to the node. [release-review.md](release-review.md) says what was attacked, and what was only read. |
| The simulator does not order inputs as the server does: its receipts never overtake bulk frames. | 1,500 seeds passed with a temporary patch. Share the server's queue. |

## Scale

[scale-runs.md](scale-runs.md) has the runs.

| Required | Measured | What stands in the way, and the next step |
|---|---|---|
| 1,000 hubs: longest wait 10 s | 18.2 s; 28.6 s with a power loss | Probably the backoff of a cut pair's search for a transit hub, and a hub's start under load. No run of that size has lost a whole data center. |
| 25,000 messages a second through a hub with 500,000 agents | The platform delivers 49% of its messages, with a revocation p99 of 19 s. | That hub's one thread, at 64 µs per message where 40 are allowed. After a failover under overload it delivers almost nothing for 15 to 25 s ([large-group.md](large-group.md)). |
| A fault adds at most 3 s. | An agent that rotates while its home hub is away waits for that hub. | Only the home hub signs notices. |
| Hubs' CPU per message grows by a quarter from 40 hubs. | 7 to 27% from 121 hubs that aggregated, which they no longer do. The design target was not run with 40. | Two handshakes per pair of hubs |

The choice of transit hubs is random, so the test of 47 broken paths exceeds its 30 s with about one seed in six. `limits/starved-cosigners` misses its p99 of 150 ms, with 158 to 1,900.

## Latency

| Required | Measured | What stands in the way, and the next step |
|---|---|---|
| Overhead on 40 machines: p99 150 ms | 108, 114, 486 and 499 | CPU time on a busy machine whose host takes 44% of it ([main-job.md](main-job.md)) |
| `delivered` within one area: p50 35 ms | 26 to 35.5 | The same |
| Six hubs at 833/s: twice NATS | 1.9 to 2.4 times | Four consecutive syncs |
| A lone message costs 30% less | 9 to 10% less in the latest runs | Frames and syncs ([cpu-per-message.md](cpu-per-message.md)). About 24 steps and 12 syncs remain ([lone-message-cost.md](lone-message-cost.md)). |
| A slow cosigner at most doubles the p99. | Four times in one phase | Not traced |
| 200 streams of 50 tokens a second, at most 100 ms late | Met from one agent. From 200 agents the p99 is 105 to 115 ms, and across 80 ms 139 to 151. | One envelope for the chunks of many tasks ([token-streams.md](token-streams.md)) |

TCP's slow start is unmeasured, since the test network's MTU was 60,000. Holding an envelope at the primary would save a distant node one of three round trips ([quorum-log.md](quorum-log.md#two-further-ideas)).

## Peak load

[peak-load.md](peak-load.md) has the runs.

| What remains | What stands in the way, and the next step |
|---|---|
| Six hubs hold 30,000 messages a second in one run of three. One hub holds 25,000 with a p99 of 0.26 to 0.46 s, not 0.25. | Cache misses on each machine's one thread ([several-cores.md](several-cores.md), [node-throughput.md](node-throughput.md)). The relay is not spread over threads. |
| 20,000 messages a second into one node have a p99 of 1 s, and up to 9 s on a slower host. | That rate is the node's limit. Four node processes take twice as much as one. |
| Other mail waits 2 to 2.5 s during 20,000 rotations at once, as in 0.3. | All cores are busy, and mail of a rotating agent waits twice as long as the rest. Untried: sign the rotations of recently active agents first. |
| Overload | Mail that shares an overloaded node waits with it. A restarted sender retransmits its backlog, paced, instead of probing. Mail for an agent that is only attaching is still stored ([overload.md](overload.md)). Send records lowered the goodput by about 15% in one run ([endorsements.md](endorsements.md)). Five times the highest rate did not run. |
| Steps that grow with the agent count | A process's start, an acting primary's loading of notices, `wake_queues`, and two checks in a node's status ([node-sessions.md](node-sessions.md)) |
| Bounded state | The soak's latency was measured only on a busy disk ([bounded-state.md](bounded-state.md)). Loaded hubs take nearly twice the memory of 0.3, which is not traced. |

## Size

| Goal | Now |
|---|---|
| At most 35 unfixed bugs | See [the index](bugs/README.md); over twice that. |
| Under 65,000 words in `docs/` | About 70,000. A second reader found little repetition left. |
| Hub, node and runtime do not grow, apart from new features. | From 74,000 lines to 105,000, with those features and their unit tests |
| Only migrations know about old releases. | `send_comparison.rs`, the token inventory, the secrets and the access keys still do. |
| The hub imports only downwards. | A test checks that. The type of replies, which the shared context names, still refers to the components' reports. |
| CI takes at most 12 minutes. | Its real-process suites now run in turn, which is slower and more reliable. |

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

118,442 new seeds ran for the release, on eight commits, instead of 200,000 on the last one. 36 failed. On the final product code, 14,200 ran and 4 failed.
[checker-review.md](checker-review.md) lists them with their bugs. A seed replays only while the machines and the simulator are unchanged.

Four have no known cause, bug file or test: 9000097209018 (a file failed as `too_large` on a nearly full disk), 97206059 (an agent stayed missing), 3000097033023 (a move stayed stuck), and 1000097309052 (a queue counted mail that it never offered).

At `caeffa21`, 10 of 50,000 failed, seven of them quorum seeds. Seed 600010154 was an error of the checker that we have not confirmed as fixed: it required a claim's digest in a batch although the
members had stored a horizon that covers it. [The review of the quorum log](quorum-log-review.md#seeds-that-still-fail) lists other earlier failures.

## Checks to repeat

| Check | What we know |
|---|---|
| 200,000 seeds | The last run of that size was on 0.2. It takes about 11 core-hours. |
| The audit | Its [runs](release-audit.md) precede the last two fixes in the node. |
| `scripts/test-audit --seed 197 --duration 240 --rate 60 --long-faults` | On 0.2, in one of two runs, a `retry` just after its node's crash failed as `outcome_unknown`. That matches [2.11](bugs/2.11-earlier-recovery-fails-new-mail.md), but we did not confirm the recipient's mail fence. |
| Rule removals and fuzzing | No seed below 5,000 exposes the removal of `AgentReadNeedsQuorum`. The last long runs predate 0.3, whose new rules have no switches. |
| The model of the quorum log | It lacks the [rules that we changed](quorum-log.md#where-we-left-the-models-rules), and the first view after an upgrade. |
| `test_resumed_worker_skips_the_answer_to_another_attempt` | It hung once in about 130 runs, with the request back in its queue. It did not recur in 340 more, and is not explained. |
| `network_of_another_file_delays_the_links_and_is_not_overhead` | It once counted no syncs of hubs in a phase of 1 s, on a loaded machine. Its phase now takes 5 s. We did not confirm that a late sample was the cause. |
| `replica-loss` | One of five runs never finished its drain, on an overloaded machine. No logs were kept. |
| The audit's `check_outbox_durability` | It failed once, through bug 19.3, and can again. |

## Wide exemptions

An independent model compared the checkers with the open bugs. These exemptions are still wider than any of them:

| Checker | Counted | Not counted |
|---|---|---|
| Simulator | All facts of clones, health alerts, and late or repeated `restored` alerts, among others | [Three conditions](simulator-exemptions.md) on old tips and restored voters |
| Lab | Clones, corruption, lost hosts and killed consumers excuse failures for the rest of a run. | About ten conditions |
| Audit | | Six conditions |

No test bounds the counts. A second reader found that four recent changes to the audit also accept too much, and they are not narrowed yet:

| Commit | Accepts |
|---|---|
| `f3e51147` | Any number of repeated `restored` alerts from a restored hub. The repetition that prompted it is not traced. |
| `0079f264` | Any gap in a channel between two reads that are 10 s apart |
| `b934190a` | A brief, false request for `--lost-rotations` |
| `a0f04e68` | Every detached rotation of an agent that has ever revoked a delegation, and not only one that overlaps the revocation |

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
| With nodes 300 ms from their hub, `node-restore` misses its 99.9%. | Each claim whose confirmation is in transit fails ([inbox-session-log.md](inbox-session-log.md)). | Tell the next process the last confirmed version. |
| Small messages wait over 100 ms beside 16 MiB payloads. | | Fetch payloads apart from polls. |
| 5,000 rotations at once take 3.5 s or more, and the full drain was not measured again. Creating 100,000 agents takes 14.6 s, against 8.3 s with 0.1. | Not traced | Measure them on a steady machine. |
| A node's disk grows by 4.5 MiB an hour. | Pins are never evicted, since that would forget revocations. | |
| Hub, node and runtime grew from 38,388 lines to 59,867, and from about 490 constants to 650, tests included. The goal was fewer lines and half the constants. | Views, the session log, tunnels, the ledger and task ownership are new. The checkers stay apart ([two-checkers.md](two-checkers.md)). | Merge the hub's and the node's transmitters. |
| Random runs miss 13 of 57 rule removals within 10,000 seeds. | Each has a scripted test. | |
| The walkthrough and the design review predate failover. | | |
