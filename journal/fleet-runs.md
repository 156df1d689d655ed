# What runs on separate machines found

docs/performance.md has the final figures. These are the runs before them.

## In the product

**A handshake with a dead hub.** `hub-restore.toml` on 40 machines had `recovery_ms` p50 = 4.0 s and p99 = 15.8 s. (That
run also began late on seven hosts.) We expected resend timers, or the 8,000 handshakes. But every slow message involved
one of hubs 10 to 13, and all finished from 65.3 s on: 20 s, the handshake timeout, after the kill. These four are near
hub 0, so they redialed within milliseconds, while the dying process was still closing 8,000 sockets. The machine's
interface had dropped packets. We infer that its kernel accepted the connections and that the resets were lost. A TLS
client sends nothing while it waits, so nothing drew another reset. Dialed sockets now use TCP keepalive probes during the
handshake, and the next run had p99 = 4.75 s. Aborting the dial at the hub's start announcement would not have helped
nodes, which get none. Loopback loses no packet and the simulator has no handshake, so only that scenario on separate
machines covers this, and one run is weak evidence for a race.

**Node memory in the soak.** With the first store, 16 nodes levelled off at 208 MiB. After the new store and the new
sealing they had reached 284 MiB at minute 23 and were still growing. The recipient's key caches only evicted when full,
although senders replace their keys at every rotation. We made them evict by age and expected a plateau. That guess was
wrong: the next run had 296 MiB at the same minute, and grew by about 1 MiB a minute at its end. The eviction stays, since
those keys are useless.

Our second guess was the pins and watch entries of first contacts. We then stopped guessing, and ran the soak under
jemalloc's heap profiler. The table has the live MiB of all 16 nodes.

| Minute | 2 | 6 | 11 | 17 |
|---|---|---|---|---|
| Cached pins | 5.5 | 7.8 | 7.6 | 7.5 |
| Transport keys and delegations | 11.5 | 27.3 | 29.4 | 36.7 |
| The store's blocks and filters | 13.8 | 16.6 | 28.4 | 32.5 |
| Certificates | 1.7 | 5.4 | 9.1 | 11.4 |

Pins were flat from minute 4. Keys live for ten minutes, and the block cache follows the store, which keeps outcomes for
as long. But the certificates of long expired notices stayed until their cache was full, at about 2 MiB per node. Every
cache of the message path now also evicts by age. In the next run the nodes had 277, 280, 280, 282, 283 and 274 MiB in
the two-minute intervals from minute 18; the old code, on the same machine, rose from 289 to 303 by minute 32.
A later run was less clear: 285, 290, 290, 294, 296, 293 and 297 MiB. The live heap was flat at 107 to 118 MiB, so we
attribute the rest to the allocator, without proof. A soak of several hours would settle it.
`steady_state.rs` in the simulator now compares each process's heap and store after 12 and after 24 minutes.

**Disk in the soak.** Between minutes 17 and 31 (of two runs), only the tables of key events and pins grew by more than
0.1 MiB: peers' events from 20 to 29 MiB at the nodes, and logs from 8.7 to 12.5 MiB at the hubs. An event takes about 400
bytes at every node that pins its agent. We kept them. Pins only grow, and evidence of a fork needs the common prefix.

## In the lab

- The first run with outside faults reported 49 violations, all the lab's own. The prober asked a hub for agents that
  another host had not created yet (2, P1). A replaced host dated its lost sends to its return, so their keys looked
  revoked (47, P2).
- Sharded and central checks of one run gave `notice_recovery_ms.max` = 7,060 and 1,030. The checker took an agent's first
  lookup in file order. A test now requires equal reports.
- Every host waited for the whole `drain_timeout`, so the next run's start time had passed, and 40 labs silently took
  themselves for replacements. Host 0 now says when all have drained, and a resuming lab says so.
- The soak reported `revocation_ms.max` = 1,020 s. A restored node had lost a pin, and was charged the time until that
  agent's next rotation. Without such cases the maximum is 6.1 s.

## Machines that were too small

- `uneven.toml` first ran with `--node-placement next-host`, which put 60 nodes with 60,000 agents, renewing their
  notices every 10 s, on one machine with 2 cores. It **failed**: 28 expiries were observed later than the
  bound allows, and 568 messages ended as `outcome_unknown`. The next section has the cause.
- Two rehearsals of the design target put 25 hubs on each of these machines. All went well until the rotations began,
  since each hub handles every rotation. The restored hub with 100,000 agents then attached about 800 a second, which
  looked like a quadratic step. In a third, its profile was flat: its thread got 2 s of CPU in 15 s. We stopped all three
  before their check.

## Was the node late, or the lab?

A second run of `uneven.toml` passed, with no idle time on that machine. To reproduce the failure we gave a quarter of
both cores to a loop with high priority, and logged the node's time of each outcome beside the lab's.

| One run each | `outcome_unknown` at that host | Median and longest delay from an expiry at the node to the lab | Longest delay of a lab timer |
|---|---|---|---|
| One lab thread per core | 986 | 3.4 s, 8.0 s | 4.0 s |
| One per application | 0 | 0.3 s, 3.6 s | 0.7 s |

It was mostly the lab. The kernel shares saturated cores equally among threads, so 60 applications together got the CPU
time of two nodes. They read outcomes late and missed their 5 s leases, and the nodes rightly gave them up. The latest
expiry at a node was after 1.5 s.

With the further threads, two such runs still had 6 and 14 late expiries. We suspected steps with too much work, and were
about to shrink the batches. But the slowest steps, of 1.6 to 3.5 s, had used only 11 to 63 ms of CPU: a process got 1% of
a core. No batch size meets a bound of 2 s then. After further savings on the message path, the same run passed.

On 8 cores with 680 nodes, 64 lab threads raised the median latency from 10.5 to 13.7 ms and the lab's memory by 100 MiB.
So only smaller machines get them. We did not lower the priority of hubs and nodes instead, because other programs on a
busy test machine would then starve those.

## Unaffected traffic over 80 ms

Its p99 was about 220 ms, and the target is 180. In one run on machines with one core, 79% of these messages were their
node's first to that recipient, since the traffic has no contact lists. Those take two round trips, and had a median of
192 ms against 104 ms for the others. The key must arrive before the message can be sealed, so this floor stays. The
slowest of all opened a link, which [hub-starts.md](hub-starts.md#two-round-trips-on-a-new-link) shortened.

## The design target

Because of those rehearsals we chose 500 machines with 3 cores over 1,000 with one, and had machine time for one run.
We had feared the largest hub's restore and the burst. Both went well: 5,000,000 agents were created in 10 s, and
deliveries followed the offered 100,000 a second.

What failed was unplanned. Three machines lost their tunnels to dozens of others for minutes, and 1,207 messages between
their hubs and others expired. Rotations still reached every measured node within 1.1 s, since the broadcast has many
paths. An envelope has one. Relaying through a third hub would have saved these messages, but a hub takes an envelope
only from its sender's home hub, which spares it a signature check per envelope. We did not build that. With the default
`message_ttl` of a day instead of two minutes, they would have waited for the links.

The same machines delayed the sharded check by over a minute, because every host fetches from every other.

## One core per machine was too little

For a second run we chose 1,000 machines with one core. A rehearsal on 40 such machines, with the same load per hub and
all 208 rotations a second, had passed: the burst saturated them, yet its p99 was 1,260 ms. We took that for enough slack.
It was not. The rehearsal lacked what grows with the hub count: tunnels and links to every other machine, and a lab that
draws the whole federation's traffic on each host. Before the rotations, the median machine was 55% busy against 31%.

This time we first probed all pairs with plain TCP connections. 106 machines lost many of their tunnels from that alone,
so we ran 894 hubs on the others, with the full load. Under load, 22 more lost tunnels; the probe had probably caused
failures rather than found bad machines. 4,938 messages expired, and the burst had a median latency of 6.5 s.

92 expiries, on 64 hosts, were observed after 3 to 12 s, all during or just after the burst. We do not know whether the
nodes or the lab were late: the history has only the lab's time of an outcome. Recording the node's time too is the first
step. The next run should have 2 cores a machine, which costs twice the machine time, a third of it for starting them.

## Late expiries, with the node's time

The history now has the time of each outcome's event at the node. We ran the first 50 s of `uneven.toml` with 20,000 agents and a
`message_ttl` of 10 s on two cores, beside four busy loops. That is about 120 processes, and 27,964 messages expired.

| | Median | p99 | Maximum | Over 2 s |
|---|---|---|---|---|
| From the expiry to the node's event, counted from the lab's receipt of the send's answer | 0.24 s | 1.3 s | 2.9 s | 54 |
| The same, counted from the start of the lab's call | 0.64 s | 4.5 s | 10.3 s | 2,476 |
| From the node's event to the lab | 0.29 s | 7.3 s | 9.9 s | 2,896 |

The checker reported 1,258 late outcomes: 1,202 that the lab read late, and 56 that a node published late. So the finding is mostly the
lab's, but a starved node misses the bound too. The node's true expiry lies between the first two rows, since the lab does not record it.

## Failover on 40 machines

All these runs used an optimized build of `78d46cc8`, once each, unless a row names `276abe4`. Three sets of 40 virtual machines with two
cores ran in parallel, so compared runs can be on different machines. Regions A, B and C had 14, 13 and 13 machines, and round trips of
80 ms (A to B), 230 ms (A to C) and 300 ms (B to C). No run violated P1 to P5. **Four runs failed their expectations**, and each is marked below.

### The host order decided the first result

We first listed the hosts region by region, and met the goal at once. Then we read the cosigners in the history. The lab gives no
region hints, and cosigners have consecutive indexes, so hub 0's whole group was in region A: its view change took 14 ms. We call that order
*contiguous*. The *mixed* order came from a search. It gives 34 of the 40 groups two members in each region, and every home hub a near cosigner:

```text
BCACBABCABACABBCACABBCACABBACCBBACACBCAA
```

In the mixed order, `next-host` puts most nodes in another region than their hub. Those of hub 0 are 300 ms away.

### `hub-outage.toml`

The table has `latency_ms.max` of `to-hub` and `from-hub`. "Paused" replaces the restore by a pause of 60 s. All nine runs passed, and
delivered everything. The fault may add 4 s, and the goal is 2 s.

| Order, node placement | No fault | Killed | Added | Paused | Added |
|---|---|---|---|---|---|
| Contiguous, `spread` | 1,630, 1,810 | 1,960, 2,880 | 0.3 s, 1.1 s | 3,020, 3,720 | 1.4 s, 1.9 s |
| Mixed, `spread` | 2,110, 2,580 | 5,200, 4,960 | 3.1 s, 2.4 s | 7,570, 8,320 | **5.5 s, 5.7 s: missed** |
| Mixed, `with-hub` | 1,540, 1,300 | 3,620, 3,310 | 2.1 s, 2.0 s | 5,750, 6,120 | **4.2 s, 4.8 s: missed** |

In the second row's pause, the backup proposed after 1.14 s, and the view change took 2.44 s. Without hub 0 every majority has a voter
300 ms away, and `PreVote`, `Promise`, `Accept` and two `RepeatVote` rounds each wait for it. Most delayed messages finished within
3 s of the view. The slowest took 4.7 s more, and came from nodes 300 ms from the primary. Overlapping the five rounds is the largest
saving that we see; we did not try it.

The failback's view change took 0.5 s, but messages around it took up to 4.8 s. Groups whose backup was hub 0 wait for a view change
too: the maximum of `control` rose from 2,240 to 2,960 when it was killed, and to 5,390 when it was paused.

### Power loss

A power loss killed every process of a machine, the lab included, and dropped the unsynced writes of its data directories. The histories
were on another file system. Region A lost power at second 27, and its machines returned one every 3 s, from second 49 to 88. In the
first two runs, three single machines then lost power for 20, 31 and 4 s. With `with-hub` that stops a primary and its nodes, and with
`next-host` a primary and another hub's nodes. The order was contiguous, so some groups lost all their members.

| Scenario, node placement | Result | Messages sent | `outcome_unknown` | Failed tasks | `unconfirmed` or `restored` |
|---|---|---|---|---|---|
| `machine-faults`, `with-hub` | Passed | 304,257 | 54 | 16 of 3,480 | 0 |
| `machine-faults`, `next-host` | Passed | 304,205 | 66 | 13 of 3,484 | 0 |
| `hub-outage` without its restore, `spread` | **Failed**: it expects no failure | 99,841 | 97 | 32 of 421 | 0 |

No node missed its session log entry in these 48 power losses. The limit that was hit is the dead consumer: the failed messages were sent
just before a power loss, in the third run within 1.5 s, and the lab's consumers die with their machine. We did not match each to a claim.
The lab's workers do not resume their tasks, so 58 of the 61 tasks ended at their deadlines. A run with the applications on other
machines would separate the product's failures from these; the lab cannot place them there.

The first two runs had 24 and 17 `recovery` records, which we took for lost entries. They raised no alert, which only a detached rotation does, and
the four that we traced were the scenario's own emergency rotations, called before the agent had attached again.

A single machine's mail waited 6 to 8 s beyond its return. For hub 20, whose majority needs voters 300 ms away, the failback's view change
took 2.8 s of that.

### A region cut off

Region B was cut off for 40 s under the load of `hub-outage.toml` without its restore, in the mixed order with `with-hub`. Both runs passed,
and delivered everything.

| | `78d46cc8` | `276abe4` |
|---|---|---|
| Messages within B that finished during the partition | 83% | 100% |
| The same outside B, and their maximum latency | 100%, 2,283 ms | 100%, 575 ms |
| The same across the partition | 0% | 0% |
| Median latency outside B | 115 ms | 38 ms |
| CPU seconds of all hubs, and of all nodes | 407, 554 | 210, 484 |

A hub in B continues while its backup is in B too. Nearly all delayed messages within B were for hubs 6, 13 and 19, whose groups elected a primary outside B,
which their nodes could not reach. Each had a cosigner in B; we did not find out why it was not the backup. The hubs' CPU time is
1.9 times that of `276abe4`, and was 399 s without the partition, so it **misses** the limit of 1.5.

### The other scenarios

Node placement was `spread` for `hub-restore`, and otherwise `next-host`. Scenarios with 8 or 16 hubs used as many machines.

| Scenario | Order | Result |
|---|---|---|
| `hub-restore` | Mixed | Passed; `recovery_ms.p99` 9,670 and `notice_recovery_ms.max` 2,890 |
| `hub-restore` | Contiguous | Passed; 2,610 and 792, against 3,160 and 999 at `6fe041a` |
| `emergency-rotations` | Contiguous | Passed; `revocation_ms.p99` 501; no forgery accepted after revocation |
| `cloned-identity` | Mixed | **Failed**: 97.0% of `hot-spot` delivered, against 99.5%; `mailbox_recovery_ms.max` 7,900 |
| `cloned-identity` | Contiguous | Passed; 99.97% and 2,340. The p99 of `control` is 289 ms, against 195 at `6fe041a`. |
| `broken-paths` | Mixed | Passed; all of `across` delivered, within 4,610 ms |
| `site-crash` | Mixed | Passed; no message or task failed, and no agent rotated |
| `node-restore` | Mixed | **Failed**: 99.29% of `to-nodes` delivered, against 99.9%, and one false alert; 5 of the backlog's 983 failed |
| `fleet/burst` | Mixed | Passed; `latency_ms.p99` 4,160 in the burst, and 2,510 for the fan-out |
| `fleet/burst` | Contiguous | Passed; 2,740 and 1,460, against 1,190 and 1,410 at `6fe041a` |
| `fleet/uneven` | Mixed | **Failed**: 256 of 108,691 background messages expired |
| `fleet/machine-faults` | Mixed | Passed; 63 of 304,050 messages ended as `outcome_unknown`; no `unconfirmed` agent |

`machine-faults` had two one-way partitions, a disk at 100 operations a second, a full disk, a pause of 40 s, region C cut off for 35 s, and
a power loss of region B, which returned machine by machine.

**`uneven` found a fault in the product, which is not fixed.** Hub 20's cosigners are 37, 38, 39, 0 and 1. Hubs 38 and 39 are gone, and hub 0
was the backup when it was restored. It cannot catch up in that group without one of the two, so it never votes again. Hub 20 then has
neither a backup nor a majority, and its running agents got no mail until the run ended, two minutes later. Before views, attached agents did not
need their cosigners, and the scenario passed. The groups of hubs 7 and 33 lost their rounds in the same way, but kept delivering.

In that run hub 1 shared two cores with 60 nodes. Its group changed its primary four times in 30 s, and once started without the session
log. None of its nodes restarted, so that failed nothing.

**`node-restore` and `cloned-identity`** expect failure counts that suit loopback. Their nodes were 300 ms from the hub, so a claim stays open for
about a second. The 72 failures of `to-nodes` were all sent within 1.4 s before the kill. Of the 178 in `hot-spot`, 79 were sent in the second before the kill,
and 99 in the 3 s around the owner's recovery, which came 5.5 s after its start. The false alert is the lab's own: the hub's host records an alert without its agent
if it has never derived that agent's identifier, and the checker then finds no restore for it. That is not fixed either.

**`hub-restore`** gives each of hub 0's agents its own link, and nodes dial 32 at a time. In the mixed order they moved to the backup at second 47.2.
Its backlog had not drained when the home hub proposed the failback, at 53.5, and no delayed message finished from 55.5 to 57. With an outage of 5 s,
failover thus makes these nodes connect twice. Opening the links before the failback should remove the second wait.

## With region hints and broken pairs

The lab now passes region hints, so every group has a near backup. Hub 0 is in region B, 300 ms from C. Each run was made once, with an
optimized build of `28659616` unless another commit is named. The scaled copies of `design-target.toml` keep the hub with 100,000 agents and
4,905 agents at each other hub, and scale the traffic and the rotations with the agent count.

### The first rehearsal with 100 hubs collapsed

At `03241f55`, with hub 0 in region A, the median machine was 29% busy, and traffic that avoided hub 0 had a p99 of 1.8 s. Hub 0's group never recovered
from its restore. Thousands of its messages had expired when we stopped the run before its check.

1. The failback took 18.8 s, in the [log's copy](log-copy.md).
2. The burst arrived before that backlog had drained. The primary's links had up to 1 MB unread, and its members took that for silence, although no step took a second.
3. Each new primary got 100,000 logins and all resends, and was suspected in turn. That continued after the load had ended.

The pipelined copy, a failure detector that measures delays, and paced logins of idle agents ended it together; we measured only the first by itself.
`large-hub.toml` has that hub's load on 12 machines. We ran it only after these fixes.

### The second passed

It found one more fault. Six messages between two hubs without a direct path took up to 24 s after one of them was restored. Its outage of 5 s had driven the
other's tunnel backoff to 30 s, and its new `Hello` reset only the backoff of direct dials. It now resets both.

On two cores the largest hub's machine is the limit. With 100 hubs it was 81% busy before any fault, although the hub itself had 0.31 cores. It also ran
three nodes, the lab and the machine's network tunnels. With 40 hubs it was 65% busy. That difference, rather than the hub count itself, probably explains why
the slowest message of its restore took 16 s against 6.4 s.

### The four runs that had failed

| Run | Now |
|---|---|
| Power loss of a region | Passed, with all 104,365 messages and 441 tasks |
| `fleet/uneven` | Passed. Mail for the two dead hubs arrived too, through their backups. |
| `node-restore` | **Failed**: 99.45% against 99.9%, without a false alert. All 55 failures of `to-nodes` were sent in the 1.3 s before the kill. |
| `cloned-identity` | **Failed**: 98.96% against 99.5%. 36 failures were sent in the 0.8 s before the kill, and 27 within half a second at the owner's recovery. |

The last two lose what is claimed when a node 300 ms from its hub is replaced. Their bounds suit loopback, and we left them.

**The power loss had been the lab's failure.** Its consumers drew new ids after a restart and its workers forgot their tasks, so the node rightly gave up their
claims. The history already was their durable memory. They now keep their ids, repeat their acknowledgements and continue their tasks, and nothing failed.
With only the ids made random again, the test of a crashed host fails. Our first version gave a clone's consumer the id of the original's, and the checker
reported a second handler run in 1 of 16 test runs.

### `hub-outage.toml`

The reference is now the maximum of the same run's first 27 s, not a separate run. The view change took 0.7 s in all four runs, and the failback's 0.2 to 0.3 s.
In the killed run with `spread`, one message that was sent during the failback took 6.4 s, and another 4.5 s. We did not trace them.

### 320 hubs

That was the largest size for which we had machine time. It passed at `972b63b7`, with 4 cores for the largest hub and its near cosigner, as the
sizing table suggests. Its figures are therefore not strictly comparable with those of 40 and 100 hubs.

- The hubs' CPU per message rose from 2.7 ms at 40 hubs to 4.9 ms. The median hub went from 0.077 to 0.104 cores when 69 rotations a second began,
  since every hub handles every rotation. At 1,000 hubs that share triples, so hubs and nodes together would probably miss the limit of 1.5 times.
- Hub 0's backup was hub 5, 80 ms away, although hub 3 was near. It was chosen while the hubs were starting, and nothing replaced it. Both were among the restored
  hubs, so the group started without its session log. No node restarted, so nothing failed. Replacing a working backup by a nearer one is still to do.

## The soak with failovers

One run of two hours had `03241f55`. It found [claims that never expired](log-copy.md#claims-that-never-expired), so a second run of one hour had
that fix. Both ran on four machines, without link-time optimization. No run of two hours has the later code.

| Minutes | 20 to 30 | 50 to 60 | 80 to 90 | 110 to 120 |
|---|---|---|---|---|
| Hubs' disk in MiB; with the fix | 126; 92 | 215; 98 | 284 | 287 |
| Hubs' memory in MiB; with the fix | 233; 220 | 255; 217 | 283 | 289 |
| Nodes' memory in MiB | 388 | 431 | 445 | 463 |
| Nodes' disk in MiB | 232 | 271 | 310 | 347 |
| `latency_ms.p50` | 50 | 61 | 58 | 89 |

The nodes' disks grow steadily. We attribute that to their peers' key events, as in the earlier soak, but did not measure their tables again. We traced neither the slow
growth of their memory nor the higher latency of the last 20 minutes.

**Both runs first failed their check**, the longer with about 700,000 deliveries before their handlers, 8 violations of P1 and 2 of P2. Every example ordered records of two
hosts. The lab measured each clock once, and a second measurement after the runs showed drifts of 51 to 168 ms. With those as the error bound, both histories
passed. That bound leaves real violations within 0.34 s undetected. The lab now measures the drift every minute; correcting the records instead would keep the bound small.
