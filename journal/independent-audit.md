# The independent audit

The simulator and the lab were written with the implementation in view, so they can share its assumptions.
[`tests/audit`](../tests/audit/README.md) was written from the README, the docs and the protocol's design alone.

## What it found

No run processed a message twice, reported an unprocessed one as delivered, showed a notice for an old tip, continued a
task after a restore, or missed a fork. The faults lay in the promises around those.

| Finding | Seeds | Result |
|---|---|---|
| Once a recipient had recovered, a mere restart of a sender failed its untransmitted messages as `outcome_unknown`, and ended their tasks. | 7, 102 | Fixed in `a9a45b4`, except for a first contact. |
| During a graceful hub restart a task update got 503. The documented repeat with `retry` then ended the task, if both agents had recovered earlier. | 7 | Fixed. |
| A released message was overtaken by its successor, which was claimed but not yet offered. | 10, 11, 103 | Fixed. |
| Such a claim was also first offered after the node had reported its key as revoked. | 11, 12, 14, 15 | Fixed. |
| An agent moved to a hub, which was restored to before the move and cut off. Lookups failed with "the hub's answer does not verify" instead of `withheld`. | 104 | Fixed in `0d60107`. |
| A clone with a revoked key and no secret raised `restored` but not `clone`. | 6 | Fixed. |
| A send or task open with `retry` can fail for a day after the sender's own recovery. | 8 | Stated as a limit. |
| A cut-off node reports a message as not processed while its clone delivers it. | Scripted | First stated as a limit, then fixed. The check no longer exempts it. |
| A message that only a clone or another backup holds arrives after later ones, even after `sender_restored`. | 4, 5, 6 | Stated as a limit. |

The seeds belong to earlier versions of the scenario, and timing is not seeded, so they do not replay.

## What made the difference

- **The order of the phases.** The first version injected the lossless faults first, and three checked seeds showed no
  lost message or task. With the lossy phase first, so that agents have a fence, every completed run failed until the fix.
  A test of "a crash costs only time" needs a system with a past.
- **Consumers that use the whole API.** Releasing 3% of the batches exposed both claim faults.
- **The bound for revocation.** I first assumed that only a new consumer gives a safe lower bound on a claim's time. That
  check had one case per run and passed. Measured from the poll of the first offer, it has about 140 cases per run, and
  8 to 10 of them failed before the fix.
- **Longer runs.** The lookup fault needs a move before a restore, which only `--duration` produces.

## Mistakes in the audit

| Mistake | Correction |
|---|---|
| The order check compared the messages of a node and of its clone. | It compares messages that were in one outbox. |
| It expected `clone` for an agent that was detached by a rotation. A time margin then exempted every case, which the mutation test reported. | Random rotations pause during that fault, and nothing is exempt. |
| The forked node had the rotation secret, and cloned the original's other agents. | The secret is deleted once the branch is signed. |
| A cancelled call was not recorded, so its message looked unsent. | Every call is recorded. |

A fork cannot be made by partitioning a clone, because a node signs only with a quorum. Signing an event in Python would
need a client for the hubs' TLS links. A disconnected copy of all hubs needs only documented commands.

## Runs

All used the debug build on one machine with 8 cores, at a load average of 28 to 87 from other work. A default run took
88 to 397 s there; it was not timed on a quiet machine.

| Code | Runs | Result |
|---|---|---|
| All fixes but the lookup's | Seeds 16 to 21; seed 1 on 2 cores; `--seed 106 --duration 360`; `--seed 107 --duration 240 --rate 120 --long-faults` | 9 of 9 passed |
| `0d60107`, with all fixes | Seeds 22, 23, 30 and 31; `--seed 104 --duration 400` | 5 of 5 passed |
| `59e2f26` | Seeds 1 and 40 | 2 of 2 passed |

A scripted move, restore and cut-off gave the lookup error before its fix, and `withheld` and then `unverifiable` after it.

## The second audit

After the work on speed and limits, the promises were listed again from the documents alone. That added five faults to the
default run, two to the long runs, two experiments and nine checks. Again no run processed a message twice or out of
order, showed a notice for an old tip, or missed a fork.

| Finding | Seeds | Result |
|---|---|---|
| All hubs were restored to before a federation change. They stayed at version 1, although the nodes had version 4. After `notice_ttl`, all mail of the hub whose group had changed stopped, while it was ready and its agents were attached. | 102 | Fixed in `6fe041a`: a node announces its version to a hub that is behind, and serves it. |
| In the same state, `federation publish` failed with "none has version 4". | 104 | The same fix. |
| A task update was accepted just after a backup and never transmitted. The restored node rightly attached without a recovery, so the update was lost as `sender_restored` and the task stayed open. | 102 | P3 holds as worded. The audit's application now sends such an update again. |
| `restore` accepted a flipped bit at 31 of 60 positions in one segment, although it claimed to verify the whole backup. | 11 | Those bytes are not restored. The runbook now says so, and the audit compares the result with that of the intact backup. |

The first two need a federation change and a later restore of all hubs, which only `--duration` produces. The third
needs a backup within milliseconds of a send, and a slow link: the mixed streams supply both.

| Design question | Choice |
|---|---|
| Can a prompt resend be seen under load? | No: other mail, rotations and notice renewals all cause resends. It has a quiet federation of its own, which waits beside the main run until the timer is 55 s away. In three runs the message was there within 11 ms of the poll; the bound is 30 s. |
| Does backpressure belong in the default run? | No: it starts only above 1,024 messages a second, which a busy machine may not reach. One run had 191,684 refusals. |
| How is a missing event told from a late one? | Without a timeout. An outcome is due if it was final before the send of another message whose outcome the reader got. |
| How are early answers made likely to be wrong? | Two cosigners miss a rotation, and are then the only current ones that the restored hub and node can reach. |

One hub seemed to die while it was paused. The shell that had started the audit had exited, and a stopped member of an
orphaned process group gets SIGHUP. The harness now reports such an exit code at once.

| Code | Runs | Result |
|---|---|---|
| `1a42ad6` | Seeds 1, 3 to 13, and 101 to 104 with `--duration` 170 to 240; 102 twice, with `--long-faults --rate 60` | 13 of 17 passed. The others are the four findings. |
| `b014962` | Seeds 11 and 14 to 16 | 4 of 4 passed |
| `790206e` | Seeds 1 and 18; `--seed 17 --long-faults`; `--seed 19 --overload`; `--seed 105 --duration 160` | 5 of 5 passed |
| `6fe041a`, with all fixes | `--seed 102 --long-faults --duration 240 --rate 60`; `--seed 104 --duration 220` | 2 of 2 passed |

On 8 shared cores, one default run took 52 s before these additions. With them it took 73 to 80 s at best, and up to
256 s beside four other runs and builds. Two runs confined to 2 of those cores passed in 213 and 218 s.

## The third audit: failover

Release 0.2 promises more: mail flows while a hub is away or a path is broken, crashes with intact disks fail nothing and
rotate nobody, and a node's restore fails only its tasks and claimed messages. These were again listed from the documents
alone. They added a second scenario with 14 faults, and five checks.

| Finding | Fault | Why earlier runs missed it |
|---|---|---|
| A node, its primary and a second hub were restored to backups less than 0.4 s old. Agents attached without a recovery and continued their tasks, and once a handler ran twice. The limits state this window of the rollback counter. | `restore_behind_stale_cosigners` | The second hub must be the backup, and the run fast. |
| An agent with a witnessed key stayed in `awaiting_notice` for the whole outage of its home hub. The acting primary had just restarted, or was a third member. | `kill_home_hub_after_backup`, `disable_primary_and_backup` | Their outages ended after a fixed time, so a stalled failover looked like a slow one. |
| `resolve` reported "the hub's answer does not verify" while the home hub was stopped and the acting primary cut off. | `disable_primary_and_backup` | It appeared in one lookup. |
| A restored agent that got an emergency rotation before its first attach recovered, but raised no `restored` alert. | `restore_behind_stale_cosigners` | The rotation must arrive before the hub is current. |
| A node crashed between a poll and the release of its 16 messages. The next poll offered a later message ahead of four released ones. | `kill_node_and_hub` | It needs a backlog, a release and a crash between the two calls. |

The first finding is a regression. With `--scenario general --duration 160 --faults restore_behind_stale_cosigners`, `dd54cba5`
missed 5 of 58 restored agents and ran one handler twice. `276abe4` missed none of 80, and ran none twice.

| Design question | Choice |
|---|---|
| How is a failover checked without a time limit? | The outage lasts until a message from and to each agent is delivered. |
| Why a second federation? | With a `notice_ttl` of 30 s, a slow host would let the notices expire during such an outage. No restored node loses its entries there, so messages need no exemption. It runs beside the first, which waits 65 s for a resend timer anyway. |
| How is "only claimed messages fail" checked, if a claim can be invisible? | Before and after each backup, a message goes to a queue that has no consumer until after the restore. |
| Which alerts may be exempt? | `failover` and `rounds_failing` had been exempted, and any restore or stop, even a later one, explained `hub_restored` and `cold_start`. Each now needs its documented cause before it. |

With a debug build on 2 cores, four default runs took 76 to 83 s before these additions. With all 14 faults they took 121 to
126 s, so two faults whose steps others include now need `--duration`. Two runs then took 105 and 122 s.

The new checks were run against the released `276abe4`, one fault at a time:

| Fault | Violated cases |
|---|---|
| `kill_home_hub` | `availability` 8 of 12 |
| `break_paths` | `availability` 6 of 12 |
| `kill_many_processes` | `keys_after_crashes` 4 of 4, `recovery_causes` 12 of 12, `message_survival` 65 of 153, `task_survival` 56 of 78, `alert_causes` 42 of 42 |
| `restore_node_alone` | `restore_message_losses` 12 of 192 |

That release passes `restore_task_losses`, which has failed only on its falsified history.

| Mistake in the audit | Correction |
|---|---|
| The revocation "without the home hub" cut only the node's path, which a tunnel now bypasses. | It cuts off the hub. |
| I removed the allowance for a recovered agent's repeated task open. The limits still grant it, and a plain crash then fails the task as `restored`. | It stays for tasks. |
| The wait during an outage included the messages to the queue without a consumer, so every run hung. | It omits named queues. |
| The order check compared a clone's handler with the original's late offer of an earlier message. | It skips that pair if the earlier message predates the clone's backup. |
| The mutation of `pins` went undetected if both pins came in one response. | It reverses their order. |

### The lookup error and the missing alert

| Finding | Cause | Fix | Why the simulator missed it |
|---|---|---|---|
| `resolve` reported an answer that does not verify. | It probed each cosigner, discarded the answer and asked again. A primary that stepped down in between answered `Unreachable`, which had no case of its own. Mock hubs reproduce the message this way. | Each member is asked once, and `Unreachable` on any page leads to the next. Without a primary, the error says so. | It does not run this client. |
| A detached rotation raised no `restored`. | The hub answers a recovered agent with its entry instead of `StaleState`, and only that verdict led to the alert. | The import raises it if the entry's version exceeds the store's. | Its alert check rejects alerts without a cause, not missing ones. |

A stored flag, cleared at the next attach, prevents a second alert for one recovery. A flag in memory would repeat the alert
after a crash, and the rotation's statement gives one reason for both a detached rotation and `unconfirmed`. If the group
has also lost the entry, nothing shows the restore, and a detached rotation still raises no alert.

## Next

The mutations falsify the history, not the product. Only the checks behind the findings above, and those run against
`276abe4`, have been seen to fail against a faulty binary. The scenario lacks full disks and quotas, and no hub is dishonest. The resend experiment stops two
random cosigners, which need not be those that the sender's hub has asked to watch.

A released message was overtaken once: after a crash, a stored claim that no response had held counts as possibly seen, so the release could not take it
back. Its offer now waits for its released predecessors.

The alert after a detached rotation was still missing if the log had no entry. A restarted node now raises `unconfirmed` then.
