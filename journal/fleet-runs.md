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
