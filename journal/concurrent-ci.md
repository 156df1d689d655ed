# Running the test stages concurrently

## Problem

`.ci/run` took 25 minutes on 32 cores. Its stages ran one after another, although most of them wait for timers. It also compiled the
workspace with three sets of features: for `cargo build`, for the tests and examples, and for the lab's own `cargo build --bin zoweave`.
The tests that upgrade running processes were skipped, because nobody supplied the old binaries.

## Measurement

One run from a fresh clone at a7014457. Eight other builds shared the 32 cores, the load average was 70 to 430, and the run got 7 cores on average.
It took 824 s, and 5,874 s of CPU. The CPU times omit processes that no parent waited for.

| Stage | Elapsed | CPU | Limited by |
|---|---|---|---|
| `build` | 481 s | 1,860 s | CPU |
| `releases` | 665 s | 933 s | CPU; three builds in a row |
| Set-up and linters | | about 960 s | CPU |
| `clients` | 312 s | 483 s | CPU, and the build in its package test |
| `rust-random` | 269 s | 572 s | CPU |
| `audit`, `audit-extra` | 171 s, 152 s | 142 s, 71 s | Timers |
| `regressions` | 158 s | 390 s | Its longest test takes 81 s. |
| `rust-cli` | 121 s | 95 s | Timers |
| The eight others | at most 69 s | 366 s | |

The longest paths are `build` then `clients`, and `releases` then `regressions`.

## Decision

| Choice | Reason |
|---|---|
| One build of all targets, and `--workspace` in every command | Any other selection has other features. `scripts/lint` checks that the workspace still compiles without the tests' features. |
| One stage per Rust test target, from `cargo metadata` | `cargo test` runs its targets in turn. A list by hand would miss a new one. |
| Each stage reserves cores. | Two cores then run the timing-sensitive stages one at a time, as before. |
| CPU-bound stages and the linters have the lowest priority. | No timeout or rate of a test changed. |
| The linters have their own target directory. | Cargo locks the directory, so Clippy would delay the build or every test's start. |
| Old releases are built without optimization, apart from their dependencies. | Their tests need no speed. |

Ports needed one change. All harnesses let the kernel choose, but the store fixtures contain their ports, and two tests can both reserve a port
on which nobody listens yet. Each copy now gets new ones.

## Wrong guesses

- I gave the linters the lowest priority, set-up included. They took the set-up's lock first, and the tests waited 286 s for a starved `pip`.
- I expected the Python regressions to be the longest stage. With 32 workers they are shorter than the build.

## After 100 commits without a full run

One run at `548cb038`, at load averages of 100 to 480, and the seeds that other runs had reported.

| Failure | Cause |
|---|---|
| Three small scenarios of the lab, and `check_outcome_finality` in both audits | [Queries during a recovery](endorsements.md#queries-during-a-recovery) |
| `slow_follower_delays_no_message_and_is_named` | One batch a second gave too few samples. A follower whose latency varies gets four again. |
| The throttled home hub's failback, after that fix | One member's queued sync doubled the reference of one survey. The fastest member is now the reference. |
| Seed 760000498, a false `move_required` | A restored acting primary gave a restarted node an old notice. With a fallback invitation, the node would have left a healthy hub. |
| Seeds 7000000000118 and 7000000000455 | The checker did not know that an ended delegation ends a task, or that a notice can be in transit. |
| The audit's `check_alert_causes`, a `move_required` | The host stalled a hub for over 30 s, at a `notice_ttl` of 30 s. Not changed. |

## Failures in the first three runs

All ran at load averages of up to 450. None was a collision between stages.

| Test | Cause |
|---|---|
| The audit's `check_alert_causes` | A restored hub repeated an old alert ([54.6](bugs/54.6-false-reports-after-failover.md)). Fixed. |
| `resource_properties_hold` | Probably [47.1](bugs/47.1-refused-stream-saturates-link.md), which its other seeds showed. |
| `hub_returns_revocations_after_a_restore_of_the_whole_directory` | A request met the moment of a token's reset in which no token file exists. Fixed. |
| The audit's `check_outbox_durability`, once | [19.3](bugs/19.3-recovery-fails-untransmitted-messages.md): three hubs were restored, and a node with untransmitted messages crashed. It can recur. |
| `network_of_another_file_delays_the_links_and_is_not_overhead`, once | It counted no syncs, probably because `/metrics` took over the lab's timeout of 1 s. Not fixed. |
| `test_resumed_worker_skips_the_answer_to_another_attempt`, once | The task had no result after 120 s. The cause is unknown. |

## Before release 0.4

The stages on real processes ran two or three times each, at load averages of 100 to 300.

| Failure | Cause |
|---|---|
| `test_node_of_a_late_hub_fails_over_and_keeps_its_session_log` | [91.1](bugs/91.1-switch-replaces-late-hubs-backup.md). Fixed. |
| `test_message_that_a_restored_sender_lost_fails`, 1 run in 30 | After 600 ms the message has a send record, and survives the restore. The test now disables them. The other 100 or so client tests with a restore also pass with 1.5 s before it. |
| `tokens_and_secrets_follow_the_active_replica` | The standby had lagged by 400 ms and was removed. The takeover tests now check its membership just before their fault. |
| The lab's `replica_loss`, twice | It never drained, once with syncs of 400 to 670 ms. Probably the second `wipe` found no standby. With the standby's return delayed, the old lab fails in that way, and the lab that waits for a standby passes. |
| `test_trace_logs_are_json_without_payloads_or_secrets`, once | A command took over 2 s, and printed why it waited to the stream that the test parses. Fixed in the test. |
| `crash_of_nodes_together_with_their_hubs_is_no_restore` | An emergency rotation met a lost link, which is a recovery. The crashed hubs' agents now rotate routinely. |
| `test_tasks_can_be_read_one_at_a_time` | Its timeout required 15 MiB/s. It now bounds each stall. |
| `cloned_identity` and `slow_disk_and_throttled_cpu_delay_messages_until_they_heal`, twice each, and `slow_members`, once | Messages took over 1 s without a fault. In the last run the load average was 500, and syncs took 150 to 640 ms. All three passed minutes later. Not changed. |
| `test_resumed_worker_skips_the_answer_to_another_attempt`, and two others that pause a process | The paused process got SIGHUP when the shell that had started the run in the background ended. That may explain the earlier failure too. |

The regressions and the clients' tests write the most, and now run in turn after the other stages. By the stages' durations that adds up to five minutes.

`slow_hub_in_a_large_federation…` is deterministic, but any change of the random sequence draws it anew. From reading the code: each of its 47 dialers searches for a transit hub by itself, with a growing backoff, and none learns which hub has worked for another.
