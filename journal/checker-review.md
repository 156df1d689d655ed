# Whether the changed checkers are as strict as in 0.3

A model that wrote none of these changes read each one to an existing checker, monitor, scenario or audit file since `8e19ad32`, and the tests that were deleted or
changed since `15b4d6bd`. It asked which history the old version rejected and the new one accepts, and whether the guarantees of 0.3 allow it.
Each tightened rule of the simulator has a test in `crates/sim/tests/scripted/log_checker.rs`, which failed before.

## The simulator's checker and monitors

| Change | Newly accepted | Verdict |
|---|---|---|
| `1b40285d`: a member that hides its counter counts as rolled back | A wrong log after one restore fewer than a majority, with a dishonest member | Allowed: views assume honest voters. But it counted the member with the highest counter, so a restored forger counted twice. **Tightened** to the forger. |
| `1b40285d`: an expired claim may return | An abandoned claim returns, if any agent's horizon covers it | **Tightened** to its own entry's horizon. |
| `bcc6ebce`: the log's invariants, new | Anything after one rollback of a majority, for the rest of the run | **Tightened** to the rollbacks that lasted until the views concerned. |
| `a2410937`: a restored majority explains a missing entry | Four restored cosigners, although the primary kept running | Neither release allows it. **Tightened**: a primary must have had an outage. The rest is [57.3](bugs/57.3-cosigners-restore-fails-crashed-nodes-mail.md). |
| `a2410937`: a hidden rollback needs the primary and any majority, not the backup | A second handler run, although the backup knew of its restore | **Not allowed by 0.3, and the product does it**: [70.1](bugs/70.1-partly-marked-rollback-runs-twice.md). The exemption stays, since no fix keeps the promise about three restored hubs. |
| `a2410937`: promises and stored logs replace acceptances; a claim needs a majority's disks | Nothing | Stricter. As in 0.3, a repeated vote or a former member's counted. **Tightened.** |
| `1c3d13b9`: a suspected quorum in a later version of a group | The alert of a group restore, if most of the new group has not caught up since its restores | Allowed: those members were restored at the same time. |
| `ed3ac48e`: later messages overtake a fetched file | Any overtaking of a plain file of over 256 KiB | 0.3 has no such payload, and the guarantees state the exception. A file overtakes nothing, and other payloads keep their order. The history lacks the file's arrival, so `no_message_passes_a_file_that_has_arrived` now checks that bound. |
| `9122770c`: a resume counts as a login and an attach | Nothing | The checks now cover resumes. The attached key comes from the login, and notices are checked separately. |
| `4a1e8cad`: the alert `takeover` | That alert after any second start | A new kind. The checker sees each term as a start. |
| `edd842c9`, `ec8c4fc0`, `85f0204b`, `52086196`, `817c58da`, `fa7fd82a` | Nothing | New checks and frames. The two new exemptions apply only to the new check of held mail. |

## The lab, the scenarios and the audit

| Change | Newly accepted | Verdict |
|---|---|---|
| `3c4d864b`: the audit repeats a replica's fault | A replica that wins the term with an empty or restored store, since data was destroyed only after the takeover | A lighter fault. **Restored** as `restart_replicas_without_data`. A replica that is rolled back in place competes only in `kill_all_replicas` and in the simulator. |
| `40b9df0f`: the audit's alert `takeover` | Any number, at any node with replicas | **Tightened**: each needs a term. |
| `231eb432`: a record's generation is that at its start | A response of the killed process that was read after the restore | Correct, and what `Record` always documented. `tests/regressions/test_audit_records.py` tests it. |
| `dc61d4b0`: a cheaper load generator | Nothing | Arrivals wait in an unbounded channel, and latency still counts from the scheduled time. The search for the highest rate also steps down. |
| `64240c00`: latencies per phase | Nothing | The same values, with undelivered messages still counted. |
| `5630b2eb`: replicas in the lab | Late outcomes within 3 s of a replica's fault | Only with replicas. Their faults explain no failure. |
| `726f0710`: the lab checks `cold_start` | Nothing | Stricter. |
| `all-actions`, `two-hubs`, `slow-hub`, `slow-members` | Nothing | More faults, comments, and a longer round trip that fixes the backup. |

## Deleted and changed tests

| Change | Verdict |
|---|---|
| `9122770c` deleted `node_crash_just_after_an_attach_causes_no_recovery` with its rule. | **Restored** with the fault of 0.3, an emptied primary. After the loss of a majority's logs such a node now recovers, which is within 57.3. |
| `9122770c` and `85f0204b` renamed three tests, and changed the pacing tests. | As strict. One now requires a dead letter that it forbade. |
| `918bec5e`: forged records and unconfirmed entries | As strict. The first must now fail without its rule, and the second also asserts that the attach waits. |
| `90b48cc5` removed the mark of bug 47.1 from a test that passed by timing. | It failed on main again. `915729bf` then fixed the cause, and runs 12 timings: stricter. |
| `15258930` accepts a standby for agents at several hubs. | The refusal is gone with its test. The replacement takes such an agent over. |
| `relay.rs` expects congestion at 350 ms instead of 150 ms. | It follows a tuned threshold, and tests both sides. |
| `28ecd26b` moved the test of an oversized A2A response. | `test_gateway_files.py` asserts the same failure, for each half. |
| `9d92769a` reads a worker's output during its retirement, not after it. | The behavior changed, as the changelog says. Output is still lost with `--discard-output`. |

## Later changes

A second model, which had written none of them either, read these with the same question.

| Change | Newly accepted | Verdict |
|---|---|---|
| `c1583b46`: the exemption `RepetitionBelowWatermark` | `outcome_unknown` for any sender whose node was ever restored, once the recipient had imported any watermark | Wider than the guarantees. **Narrowed** to a watermark of that stream, with a fence below the sender's. |
| `9abbd3d8`: the exemption `UnnoticedRestoreOfChannel` | Any violation of the run, also a forged post, an unmarked gap, or one from before the restore | **Narrowed**: the restore must precede the violation, and excuses no forged post, disorder or unmarked gap. `3cc8f858` only documents it, and adds an audit. |
| `7099c56a`: the exemption `RevokedEndorsement` | A missing dead letter after an emergency rotation of any agent of the node, if the recipient had any copy | The commit added this limit to the guarantees. **Narrowed** to what they say: the sender's own rotation, after a copy that followed its restore. |
| `2edc3236`: an early `sender_restored` may stay | That outcome within a second of any attach, or before it | Right, since P4 forbids a changed outcome, and the message must still be processed. **Narrowed** to the first second of an attach after a restore. |
| `e40ee811`: the alerts `evacuation` and `move_required` | Either, after a quarter of `notice_ttl` without a notice | New kinds. The protocol and the audit need a third. **Narrowed** to that. |
| `2095d411` | That alert within a second after a notice that ended a gap of half of `notice_ttl` | As strict: the node decided before the notice could arrive. |
| `91626778` | `task_ended` after a task's `invalid_delegation` | As strict, since that event now needs an ended delegation. |
| `44c82199`, `71eae6ee` | Nothing | Stricter. `MailForLostSubAgent` replaces a lifetime that hid all such mail. |
| `6a7cb0f9`: the lab's `online_latency_ms` | Any wait before a node's last outage, since it counted from that node's return | **Narrowed**: only the outage is subtracted. The figures of `fleet/platform` up to `8b39fbbc` have the old definition. Its other change impairs a node on another host than its hub's during a partition, which is right. |
| `e0cef906` | A process that shares a busy core counts as slowed down. | As for the other slowdowns. It affects one report, and no promise. |
| `d8ea20cc` removed hub 21 from `limits/starved-hubs`. | A group with three starved cosigners, which missed the bound | A lighter scenario. **Restored** as `limits/starved-cosigners`, with the same bound. It [does not pass](starved-machines.md#three-starved-cosigners). |
| `bc453775`: `prevent_failover` spares the latest proposer. | Nothing | It changes a fault that never ended, and no check. |
| `9c95255a`, `915729bf` | Nothing | The first has the original bound of 1,875 again, and checks each grant. The second runs 12 timings. |
| `d036347b` | Nothing | The expected failure stays, with its node at the other hub, and the fixed case is a new test. |
| `e2c29413`, `333ed13e`, `d0803630` | Nothing | They only add tests, and update wire snapshots. |
| `601a1bd1`, `a6767f29` | Nothing | They change no test or checker. We did not review their product code. |

The narrowed rules have no tests of their own with constructed histories, except `online_latency_ms`. The release sweeps used them after `8b39fbbc`, and all of them from `f15d3d71` on.

## The promises

[promises-against-0.3](promises-against-0.3.md) lacked 70.1, the wider form of 57.3 and two losses of privacy. These histories ran on the processes of both releases, with six hubs:

| History | 0.3 | Now |
|---|---|---|
| Four cosigners are restored while the primary runs or is paused. The node crashes. | Delivered | Delivered |
| The primary and three cosigners are restored, but not the backup. The node crashes. | Delivered | **Fails** |
| Four holders are restored, and the node is rolled back. | Recovers | Recovers |
| The primary and the node are rolled back in place, and three holders are restored. | Recovers | **Runs twice** |
| Its history 2 | Runs twice | Recovers |
| Its history 2, with the four rolled back in place | Runs twice | Runs twice, as bug 4.9 states |

A wrong first attempt: with `SIGSTOP` instead of a partition, history 2 passed on 0.3, probably because the paused hubs later read the new view from their sockets.
Its claim that a member of 0.3 granted any higher promise matches the code. Its rows on memory snapshots, downtimes and popular agents were not checked.

## Failing seeds

All sweeps used the tightened checker.

| Commit | New seeds | Failed |
|---|---|---|
| `8bbdda5e` | 1,000 of each of the six kinds | 0 |
| `3ba8e75b` | 2,000 each: plain, scenarios, replicas, files | 2 |
| `b259b9ae`, with the fix of 70.3 | 1,500 of each of the six kinds | 3 |
| `110086a6` | 600 each, except of the quorum log | 0 |

| Seed | Cause |
|---|---|
| 9000000000786 | The simulator. `prevent_failover` dropped the pre-votes of a hub that was already the primary, for ever. After a change of the cosigners that hub could neither start a view nor hand over. The filter now spares it. |
| 70301120, 3000000000938 | [70.3](bugs/70.3-late-counter-discards-later-log.md), which only the tightened invariants find. Both pass with its partial fix. |
| 2000070400891, 2000070400909 | Seven hubs report a group restore after a change of the federation. That is the symptom of [55.1](bugs/55.1-joined-group-counts-as-restored.md); they were not traced further. |
| 1000070300288, 1000070401392 | [70.4](bugs/70.4-retry-matches-expired-import.md) |
| 1000000007184 | [70.2](bugs/70.2-withheld-claim-blocks-reused-key.md) |

## The release sweeps

The release was to get 200,000 new seeds after its last fix. **That is missed:** 118,442 ran, on eight commits, and 36 failed. They needed about 0.2 s of CPU time each, so the target is 11 core-hours,
and the machine was saturated by other work. Of each 1,000, 200 were plain, 120 each scenarios, quorum and channels, 100 each drains, delegations, replicas and files, and 20 each waiting mail and evacuations.
The offsets within each range were from 95,000,000 to 97,400,000.

| Commit | New seeds | Failed |
|---|---|---|
| `8b39fbbc` | 7,172 | 4 |
| Two unpublished commits between that and the next, with the fix of 96.1 | 25,170 | 6 |
| `f15d3d71` | 14,880 | 5 |
| The code of `df481a86` | 9,940 | 3 |
| `3e63309c` | 35,200 | 10 |
| `37edd9b2`, with 94.2 and 98.1 fixed | 11,880 | 4 |
| `c4124a2f`, with 96.11 fixed | 14,200 | 4 |

| Seeds | Cause |
|---|---|
| 9000096000047 | [96.1](bugs/96.1-lost-task-file-withholds-credit.md), fixed |
| 7000096408044 | [96.5](bugs/96.5-ended-chain-blocks-later-mail.md), fixed. That fix wrongly assumed that no copy arrives after the expiry ([98.1](bugs/98.1-expired-copy-follows-later-mail.md)). |
| 96414190, 96603020 | [96.8](bugs/96.8-failed-endorsement-drops-body.md), fixed |
| 3000096613090 | [96.9](bugs/96.9-owner-proof-waits-for-renewal.md), fixed |
| 7000096406026 | [96.6](bugs/96.6-later-backup-repeats-sub-agents-message.md) |
| 2000096800057 | [96.2](bugs/96.2-second-start-repeats-restore.md) |
| 3000097000062 | [70.3](bugs/70.3-late-counter-discards-later-log.md) |
| 7000097011083; by their symptom also 7000097031016 and 1000000097205514 | [96.10](bugs/96.10-early-alert-of-lost-hub.md). |
| 96607191, 2000096202070, 2000096409011, 2000096601117, 2000096804060, 2000097000041, 2000097004037, 2000097005108, 2000097210093 | [96.4](bugs/96.4-recently-restored-cosigner-joins.md), by its symptom only. In all but the last, which we did not read, the alert follows restores, and a change of the federation within 2 s. |
| 96101128, 96809076, 1000096303038, 1500096611002, 3000095000004, 3000097029001, 1000097031000, 8500096417005 | Gaps of the checker ([96.7](bugs/96.7-checker-rejects-stated-limits.md)) |
| 9000097034008 | [96.11](bugs/96.11-release-without-logged-claim.md), fixed |
| 2000097310021, 2000097310027, 2000097310042 | The symptom of 96.4. We did not read them. |
| 9000097209018 | **Not traced**, and without a bug file or test: a file failed as `too_large` while its recipient's disk was nearly full. |
| 97206059 | **The same**: an agent stayed missing after its node and both hubs were emptied, and one hub was then restored to a backup. |
| 1000097309052 | **The same**: a queue counted a message that it never offered. |
| 3000097033023 | **The same**: an agent waited for its old hub's release, after a forced move and a clone with the secret. |

None got an exemption. The earlier seeds 20854 and 760000588 are now [96.2](bugs/96.2-second-start-repeats-restore.md) and [96.3](bugs/96.3-forged-counter-discards-log.md). For 70.2, 70.3 and 70.4 we found no small, safe fix.

### A faster binary

The sweeps used unchanged sources with the profile `sim`, and so with all of the project's assertions, at `opt-level` 3 with `target-cpu=native`. Only third-party crates had theirs off.
From the second sweep on they added mimalloc, thin link-time optimization and `-Cprofile-use`, trained on 24 seeds of each range. We did not measure those three apart.

| CPU seconds per seed, 24 seeds each | Plain | Scenarios | Waiting mail | Quorum | Drains | Delegations | Replicas | Evacuations | Files |
|---|---|---|---|---|---|---|---|---|---|
| Without the three | 0.21 | 0.27 | 0.68 | 0.20 | 0.15 | 0.28 | 0.18 | 0.70 | 0.27 |
| With them | 0.14 | 0.20 | 0.48 | 0.13 | 0.12 | 0.20 | 0.13 | 0.51 | 0.19 |

Both binaries reported the same counts of notices, attaches and handler runs. Signature checks took a fifth of the time before. We did not cache them, so that the sweeps ran the product's own code.
