# Standby nodes

A node was its agents' single point of failure. After the loss of its machine they were down until an operator restored a backup, which ended their tasks and lost accepted messages.
[The protocol](../docs/protocol/replicas.md) has today's rules. They follow a design whose replication rules were model checked at small bounds, without secrets, key logs or group restores.
Two of the three defects below lay exactly there.

## Choices

| Question | Chosen | Other options, and why not |
|---|---|---|
| What is replicated | The store's commits, in the redo log's encoding | Inputs. The machine is deterministic, but its randomness, clocks, worker results and link ids would all have to be shipped, and each standby would repeat the cryptography. |
| Where the protocol runs | In a machine that wraps the agents' machine and shares its `Io` | In the driver, which the simulator does not run. The runtime gained only a second bound on the durable commit, the encoding of a step's writes, and an exit. |
| How a role ends | The machine exits, and the server starts another | Changing roles in place needs code that drops links, held outputs and requests, which a start already lacks. |
| The copy | Rows are read in key order between commits, and go into the same stream | A snapshot with buffered commits. It needs the store's files, so the simulator's map could not run it, and its buffer grows with the copy's duration. |
| The replaced store | Its files move to `data/replaced` | Renaming `data` fails on a mount point. |
| A standby that is late | It leaves the set, but keeps its stream and returns without a copy | A copy after each removal. A stall of 400 ms would then cost the whole store. |
| Secrets | A mirror of whole files and journal tails, in the stream | Rows of the store, which would put the rotation secret into every backup. |
| Adding a replica | A command with file access writes its directory | A call of the API would have let a token, over plain HTTP, obtain the rotation secret. |

None of the other options was built, so they have no numbers.

## What went wrong

**Holding outputs is not the same as holding a write.** The design says that a write to `secrets/` completes only once the set has it. The first version let the machine go on, and only held its outputs, which seemed equivalent and saved a round trip.
One of 5,300 simulator seeds disagreed. A cut-off active replica recorded and signed the second event of a secret's replacement. Its successor lacked the journal entry, and signed an ordinary event at that position.
The former replica then got that event from a cosigner, found a fork with its own, and sent the evidence, which was one of the few frames that left before their commit. A scripted test showed that both events reached a hub.
Now the write waits for the set, and evidence for its commit. The first two attempts at that test passed without the fix, since the first event of any rotation is the same everywhere.

**Merging journals.** The design lets joining delete no journal entry, so the first version kept a standby's own entries ahead of the active replica's. The same trace showed why that is wrong: such an entry was never confirmed,
and would prescribe another event than the published one after a later takeover and restore. An unconfirmed `revoked_secrets` would name a successor that no replica has. The journals now follow exactly, and the previous file is kept.

**Restarting after a rewrite.** When a group had lost the register, the active replica rewrote it and restarted in the new term. But that group has lost the session log too, so the restart made its agents rotate,
which a node without standbys is spared. The test passed at first by a race, and failed once logins became faster. The replica now adopts the term in place.

**Readiness.** After a takeover with 20,000 idle agents the API answered after 0.11 s, but `/readyz` only after 6.7 s, since it waited for all paced logins. A load balancer would have had no target. It no longer waits for those.

Found by reading: the copy's window counted commits, so heavy traffic could starve it, and a backup of a joining replica silently lacked rows.

## Measurements

All at `095b92b1`, on 8 cores of a machine with a load average of about 100. All processes shared those cores and one disk, which real replicas do not.

`replica-loss.toml`, one run: all 159,964 messages were delivered, and all 3,292 tasks completed.

| Fault | Longest wait, ms |
|---|---|
| None | 179 |
| The active replica is wiped | 620 |
| It is paused | 1,540 for a task's message, 984 for a plain one |
| It is wiped while its hub is down | 539 |

The pause needs 400 ms of silence, the hub's probe of 250 ms, and the clients' next probe. The rest was not analyzed. The required 3 s hold, and the goal of 1 s holds only if the links close.

The handler's p50 in ms, with six hubs and six nodes, in alternating runs of 10 or 12 s. Sender and recipient both have a standby, so a message waits for one twice.

| Rate | Without standbys | With one each |
|---|---|---|
| 200/s | 5.9, 7.6, 7.2, 5.9, 5.6 | 8.6, 8.2, 7.4, 5.9, 5.3 |
| 833/s | 5.0, 4.1, 6.6, 5.1, 6.0, 6.5, 8.8 | 6.3, **13.1**, 6.9, **62**, 8.2, **11.6**, **30** |

At 200/s a standby adds at most 2.7 ms, and 0.2 ms in the median pair. At 833/s only three of seven pairs meet the required 3 ms. In the three worst runs a sync took 1.5 to 2.5 ms instead of 0.5,
with 36% and 41% disk wait or 15% stolen time. No run without standbys had that, so the doubled load on the one disk may be the cause. Separate machines have to decide it.
The nodes' CPU time per message rose from 1.5 to 1.9 ms to 2.4 to 2.9 ms, the standbys' included, in all but the slowest run.

| Other figures, over loopback | |
|---|---|
| Joining, from the start of the process: 27 MiB with 20,000 agents; a data directory of 962 MiB; of 2,158 MiB | 0.09 s; 2.9 s; 4.9 s |
| Sending a file of 300 MiB, without and with a standby | 0.83 and 0.99 s; 1.05 and 1.09 s |

A node without standbys takes one more branch per input, and two reads of an uncontended lock per HTTP request. That was not measured.

## Simulator

After the fixes, 10,000 seeds passed at `095b92b1` before its last rebase, and 1,500 more with files. Each of the four removed rules was found within 100 seeds.
The random runs leave some member's disk intact and never roll back a majority of hubs. `promote`, a lost register and the rollback of all replicas have scripted tests only.

## Open

- Each restart of a replica copies the whole store. Keeping the last minute's commits at the active replica would avoid that for most restarts.
- A replica that is promoted with an old store can hold a signed event that was never released, as can a backup. If its successor signed another there, the recovery finds a fork. That needs two rotations that
  were signed while it was cut off, and a change of secret, hub or retirement afterwards. It was not tested.
- Replicas with different store formats do not follow each other, so a release with a new format needs one restart without a standby.
- Agents could not move while their node had standbys, until [the register learned to move](evacuation.md).
