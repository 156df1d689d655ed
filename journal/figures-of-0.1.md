# The figures of release 0.1

They predate failover. Many were not measured again: [Performance](../docs/performance.md) has those that were.

Every figure is for the default configuration: TLS, sealing, all checks, and an fsync before each
acknowledgement. Unless a section says otherwise, load is open loop, with Zipf senders and recipients and random
payloads, and the [lab's checker](../docs/lab.md) runs. A failed message counts as infinitely slow.

## Method

```sh
cargo build --release --workspace
target/release/zoweave-bench --repeats 3 restore throughput   # --help lists the benchmarks
```

`zoweave-bench` prints each figure beside the peer's or the roofline from the same run, and their ratio. It installs
keripy, and takes nats-server from `PATH` or `NATS_SERVER`.

Unless a section says otherwise, the code is that of commit `6fe041a`, and all processes of a run share one virtual machine
with 8 AMD EPYC cores and 32 GiB. Each run had a different machine, and the machines shared their hosts with other work: a
signature check took 31 to 59 µs, and a sync 0.08 to 0.18 ms. Figures are the median and range of three runs, or list each
run. A bold figure is a miss.

## Recovery and revocation

The failure scenarios have 40 hubs, about 670 nodes and 200,000 agents. Here, bold figures miss the requirement.

| Benchmark | Figure | Result | Reference | Required, goal |
|---|---|---|---|---|
| `restore`: 8,000 agents on 8,000 links | `recovery_ms.p99` | 1.8 s (1.1 to 2.4) | roofline 0.68 to 0.78 s | 5 s, 1.5 s |
| | `notice_recovery_ms.max` | 2.7 s (1.3 to 3.3) | | 5 s, 1.5 s |
| | Current for all agents | 3.1 s (1.7 to 4.4) | | |
| `restore-shared-links`: one link per node | `recovery_ms.p99` | 1.6 s (0.9 to 2.3) | roofline 0.08 to 0.12 s | 3 s, 0.5 s |
| `restore-large-hub`: 100,000 agents, of which 42,000 had rotated | `recovery_ms.p99` | 6.1 s (5.6 to 6.2) | roofline 1.1 to 1.4 s | 30 s, 5 s |
| | Current for all agents | 13 s (12 to 18) | | |
| `revocation` | `revocation_ms.p99` | 102 ms (37 to 112) | roofline 0.4 to 0.8 ms | 2 s, 100 ms |
| `mass-rotation`: 5,000 at once | All witnessed and revoked | 2.6 s (1.9 to 2.6) | roofline 0.26 to 0.32 s | 30 s, 2 s |
| `key-events`: one core, three runs on one machine | Verified and stored a second | 19,000 (16,200 to 20,300) | keripy 1.1.17: 149 | 30, 100 times |
| `clone` | `mailbox_recovery_ms.max` | 2.6 s (2.4 to 2.6) | the rule waits 2 s | 10 s, 2.5 s |
| `restore` | Unaffected traffic, p99 | **222, 278, 114 ms** | 165, 144, 74 ms without faults | 100 ms, 1.5 times |
| `revocation` | The same | **102**, 93, 47 ms | 56, 58, 41 ms | the same |
| `clone` | The same | **138, 125**, 58 ms | 281, 57, 130 ms | the same |

**On these machines, unaffected traffic misses its requirement in six runs of nine**, and in four of nine even without a
fault. Only the key events reach their goal at the median. The best run reaches it in the other rows too, except for shared
links and the large hub.

The cause is the scenarios' ordinary traffic. It keeps four to six of the eight cores busy, because a node that wakes up for
one message at a time spends 3 to 4 ms of CPU on it. The recovering hub competes for the rest, so the results depend
strongly on the machine. On [a steadier one](#against-the-baseline), the restore, revocation and clone reach their goals.
Beside that traffic, 8 cores also cannot complete 100,000 rotations in 20 s. The large hub
[delays them](../docs/protocol/sessions.md#routine-rotations) and keeps delivering messages.

These runs have less other load:

| Benchmark | Figure | Result | Roofline |
|---|---|---|---|
| `no-background`: the restore with 150 messages/s | `recovery_ms.p99` | 0.66 s (0.62 to 0.76) | 0.62 to 0.67 s |
| | `notice_recovery_ms.max` | 0.55 s (0.52 to 0.71) | |
| `no-background`: the rotations with 250 messages/s | `revocation_ms.p99` | 19 ms (13 to 20) | 0.6 ms |
| `restore-rotated-hub`: 100,000 agents, of which at least 95,000 had rotated, 150 messages/s | `recovery_ms.p99` | 1.3 s (1.2 to 1.9) | 1.2 to 1.3 s |
| | `notice_recovery_ms.max` | 1.0 s (1.0 to 1.5) | |
| | Current for all agents | 4.9 s (4.8 to 5.9) | |
| `reconnect`: 8,000 separate clients at once | All attached | 1.47 s (1.41 to 1.48) | 0.60 s |
| `reconnect`: the hub limited to one core | All attached | 2.3 s (2.3 to 2.8) | 2.2 s |
| `catch-up`: 0, 300 and 100,000 lost rotations, medians | First notice, loopback | 28 ms, 73 ms, 0.34 s | 1 ms |
| | First notice, 300 ms round trip | 1.5 s, 1.6 s, 2.0 s | 1.2 s, 1.5 s, 1.5 s |
| | Current for all agents, loopback | 38 ms, 73 ms, 2.4 s | 1 ms, 3 ms, 0.57 s |

A restored hub [first serves the agents that someone waits for](../docs/protocol/groups.md#agent-reads), while the restore's roofline
covers all agents. Idle agents log in once the hub is current for all. That stays far from its roofline because one thread merges
and stores every agent's entry.

### Rooflines

The benchmark measures each primitive in the same run, and divides CPU time by the cores. Its handshake is Zoweave's own, with
TCP and the invitation: 0.44 to 0.84 ms for both ends.

| Path | Public-key work | Syncs | Round trips | Bytes |
|---|---|---|---|---|
| Restore | Per agent: verify the lost event, and sign and verify a login. Per link: a handshake. | 6 | 9 | 630 per lost rotation |
| Catch-up | Verify each lost event, or one for the first notice. | 4 | 4, or 5 if anything differs | the same |
| One revocation | 6 signatures or key derivations, 3 verifications | 2 | 1.5 | under 512 per link |
| Each of many rotations | 8 signatures or key derivations, 7 verifications | shared | shared | the same |

### The tail

`zoweave-bench tails` sends 8,330 messages a second through eight hubs while agents rotate, and stops one process for 5 s. Each
cell has p99 / maximum in milliseconds, each the worst of three runs.

| Fault | Other traffic | Traffic to the peer hub | Rotations |
|---|---|---|---|
| None | 87 / 163 | 66 / 99 | 65 / 70 |
| A cosigner killed | 94 / 179 | 70 / 116 | 52 / 94 |
| A cosigner paused | 78 / 148 | 56 / 90 | 51 / 61 |
| The peer hub killed | 155 / 314 | 5,640 / 5,880 | 75 / 150 |
| The peer hub paused | 129 / 259 | 5,180 / 5,460 | 75 / 132 |
| One of its nodes killed | 79 / 151 | 5,310 / 5,590 | 54 / 64 |
| One of its nodes paused | 72 / 135 | 5,070 / 5,250 | 47 / 50 |
| Every notice refreshed every 5 s | 120 / 188 | 80 / 137 | 56 / 58 |

The journal has what was tried for the [restore](restore-path.md), the [catch-up](catch-up.md) and
[rounds](rounds.md).

### Replacing the rotation secret

`zoweave-lab run scenarios/replaced-secret.toml` replaces the secrets of 5,000 agents on 8 nodes under traffic, against
clones with the old secrets. In one run, the slowest rotation took 1.7 s. The owners lost no message, and the clones delivered none.

## Messages

`zoweave-bench latency throughput relay` sends 1 KiB messages from 5,000 agents of one hub to 5,000 of another. It searches
for the highest rate at which all are delivered with a p99 under 250 ms. The peer is NATS JetStream 2.15.1: two leaf nodes
with `sync_interval: always`, and the better of 16 and 64 streams, without TLS, sealing or receipts.

| Figure | Zoweave | NATS | Required, goal |
|---|---|---|---|
| At 833/s: `handler_latency_ms.p50`; roofline 0.5 to 0.7 | 3.4 (3.4 to 4.2) | | |
| At 833/s: `handler_latency_ms.p99` | 10.1 (7.6 to 11.5) | 5.1 (3.9 to 11.7) | 25, **as NATS** |
| Highest rate, messages/s | 22,600 (22,600 to 26,900) | 8,700 (8,000 to 12,300) | as NATS, 2 times |
| At that rate: CPU µs per message, both hubs or servers | 38 (37 to 44) | 398 (389 to 470) | half, a fifth |
| At that rate: CPU µs per message, all nodes | 195 (180 to 220) | | |
| At that rate: cores that the load generator used | 1.0 to 1.1 | 0.3 to 0.4 | |
| At that rate: the generator's p99 delay, which the latency includes | 23 to 40 ms | 0.4 to 1.3 ms | |
| One hub, sealed in advance, closed loop: envelopes/s on one core | 205,000 (174,000 to 264,000) | | 10,000, 100,000 |

Per machine, the highest rate is 2.8, 2.6 and 2.2 times that of NATS.

The latency misses its goal. Both systems sync twice, but a message here makes seven one-way trips instead of three, and
is signed and verified. Beyond the highest rate, senders get backpressure and
[goodput holds](#payload-sizes-and-overload-payloads-overload). The journal has the [roofline and what was
tried](message-path.md), and the trade-offs of [sealing](sealing.md) and [forwarding](forwarding.md).

## Against the baseline

The [baseline](baseline.md) and the current code ran alternately, three times each, with `taskset -c 0-7
zoweave-lab run` on an otherwise idle 32-core AMD EPYC machine. It is faster and steadier than those above.
`hub-restore.toml` ran without its `history_length`. The other scenarios ran at commit `1376ea1`, and their second run
lost much CPU time to the host. All runs passed. Each cell lists its runs in order.

| Scenario | Figure | Baseline | Current |
|---|---|---|---|
| `hub-restore` | `recovery_ms.p99` | 9,840, 5,270, 4,240 | 1,020, 894, 718 |
| | `notice_recovery_ms.max` | 9,980, 5,330, 4,470 | 985, 750, 630 |
| | Unaffected traffic, p99 ms | 267, 194, 163 | 52, 32, 26 |
| | CPU seconds of all nodes | 402, 369, 362 | 239, 236, 238 |
| | CPU seconds of all hubs | 149, 141, 142 | 115, 112, 115 |
| | Peak MiB of all hubs | 808, 805, 800 | 1,696, 1,732, 1,776 |
| `benchmarks/emergency-rotations` | `revocation_ms.p99` | 38, 33, 93 | 11, 64, 14 |
| | Unaffected traffic, p99 ms | 31, 28, 79 | 42, **148**, 12 |
| `cloned-identity` | `mailbox_recovery_ms.max` | 2,600, 2,750, 3,470 | 2,230, 2,400, 2,310 |
| | Unaffected traffic, p99 ms | 28, 22, 76 | 81, 98, 53 |
| `two-hubs` | `handler_latency_ms.p99` | 8.8, 57, 9.6 | 4.6, 8.0, 5.1 |

Two figures are worse than the baseline's: busy hubs use twice the memory, and the median p99 of unaffected traffic is higher
in two scenarios. Neither cause has been traced.

## Other workloads

Each heading names its arguments to `zoweave-bench --repeats 3`. Two hubs and their nodes share one 8-core AMD EPYC
virtual machine. Figures are the median and range of three runs. `patterns` and `overload` run under the checker. The
others are closed loop, and check each payload and its order, or the command's output.

### Payload sizes and overload: `payloads overload`

| Payload | One message until `delivered`, ms | Two synced writes, ms | Stream between two agents, MiB/s |
|---|---|---|---|
| 100 B | 4.2 (2.5 to 4.9) | 0.3 | 3.1 (2.3 to 3.9) |
| 10 KiB | 4.2 (2.5 to 6.6) | 0.3 | 125 (96 to 152) |
| 100 KiB | 5.2 (4.7 to 12) | 0.5 | 252 (209 to 273) |
| 1 MiB | 13 (12 to 14) | 1.0 | 272 (221 to 308) |
| 16 MiB | 155 (141 to 201) | 19 | 204 (158 to 205) |

`send --file` and `receive` of 16 MiB take 227 ms (219 to 346) together. The disk would allow 600 to 1,500 MiB/s. A stream reaches
a third of that at best: it has one send call in flight, and each stage handles a [whole payload](large-payloads.md)
before the next starts.

Each cell below has the median at the sustainable rate, and at twice that rate.

| | Four pairs of nodes: `throughput` | One pair: `overload` |
|---|---|---|
| Delivered per second | 22,600 / 35,000 | 18,100 / 18,400 |
| `backpressure_refusals` | 872 / 290,000 | 7,900 / 118,000 |
| `accepted_latency_ms.p99` | 291 / 796 | 317 / 2,510 |
| Peak MiB of all nodes | 429 / 543 | 133 / 200 |
| Peak MiB of both hubs | 75 / 121 | 48 / 101 |

`throughput` starts from the highest rate with a p99 under 250 ms, so its goodput still grows. `overload` starts from saturation.

### Traffic patterns: `patterns`

| `latency_ms.p99` | Measured | Reference |
|---|---|---|
| First contacts among 40,000 agents, 2,000/s | 102 (80 to 206) | 9 with 800 agents |
| Two nodes with 10,000 agents each, 5,000/s, including their first contacts | 127 (111 to 241) | 13 with 100 agents each |
| Fan-out of 1,000, three times a second | 156 (154 to 251) | 35 for as many single messages |
| 10,000 updates of one task at once | 627 (622 to 752) | 61 for 1,000 |
| Other agents of a node whose slow consumer is 50,000 messages behind | 14 (10 to 21) | 16 if it keeps up |
| Small messages beside payloads of up to 16 MiB | **196** (107 to 446) | 17 beside payloads of up to 10 KiB |

Small messages overtake a large one on the links, but wait while their node seals, opens or syncs it. Agents that exchange large
payloads are best given their own node.

### A mailbox of 1,000,000 envelopes: `backlog`

| 1 KiB messages | 1,000,000 | 100,000 |
|---|---|---|
| Queued per second | 48,400 (40,100 to 52,500) | 44,800 |
| Drained per second, until the sender learns `delivered` | 25,800 (22,600 to 28,000) | 24,400 |
| Peak MiB while it fills: hub; sender | 71 (69 to 73); 66 (64 to 66) | 52; 53 |
| Peak MiB in the drain: hub; recipient | 96 (93 to 99); 82 (79 to 85) | 85; 82 |
| Hub's start after a kill, ms | 82 (50 to 92) | 52 |
| Sender's start after a kill, ms | 760 (639 to 1,145) | 116 |
| Resent per second after that start | 28,900 (23,800 to 31,800) | 40,400 |
| `hub backup`, s | 4.8 (3.9 to 5.7) | 1.7 |
| `hub restore`, s | 4.2 (4.0 to 5.2) | 0.34 |

### Commands on large inputs: `agents lists long-log`

| Input | Operation | Seconds | With a tenth of the input |
|---|---|---|---|
| 100,000 agents on one node | `agent create` | 7.8 (6.4 to 8.2) | 0.68 |
| | `agent rotate --all` | 14 (11 to 16) | 1.2 |
| | `agent list` | 0.66 (0.61 to 0.80) | 0.08 |
| | `message show` without `--agent` | 0.79 (0.66 to 0.84) | 0.08 |
| | `node status` | 0.009 (0.009 to 0.010) | 0.006 |
| | `hub backup` | 0.36 (0.33 to 0.98) | 0.07 |
| | `node backup` | 0.80 (0.26 to 0.85) | 0.07 |
| | `node restore` | 0.27 (0.21 to 0.31) | 0.05 |
| | Stop and start, until all are attached | 7.4 (5.3 to 7.5) | 0.50 |
| | Start from that backup, until all are attached | 3.9 (2.7 to 4.8) | 0.38 |
| 100,000 dead letters | `message dead-letters list` | 1.3, 1.0 | 0.13, 0.11 |
| | `message dead-letters export` | 2.9, 2.4 | 0.28, 0.21 |
| | `message dead-letters retry --all` | 1.7, 1.6 | 0.17, 0.19 |
| | `receive --max-in-flight 1000` | 3.4, 3.2 | 0.38, 0.35 |
| 100,000 tasks | `task list` | 0.84, 0.60 | 0.11, 0.10 |
| 10,000 contacts and cards | `contact list` | 0.060, 0.037 | 0.008, 0.009 |
| | `contact search`, 100 results | 0.042, 0.031 | 0.024, 0.019 |
| A log of 10,000 events | All its rotations, in sequence | 39 (26 to 47) | 3.7 |
| | First contact | 0.43 (0.37 to 0.44) | 0.03 |
| | 10,000 further messages | 0.37 (0.32 to 0.39) | 0.44 |
| | `resolve --federation` | 0.14 (0.14 to 0.15) | 0.03 |
| | `log export` | 0.26 (0.24 to 0.29) | 0.04 |
| | `log verify` | 0.25 (0.25 to 0.32) | 0.03 |

## Memory

`zoweave-bench memory` reads the proportional set size of idle processes.

| | Hub | Node | Goal |
|---|---|---|---|
| Empty; 40 MiB is required | 5.8 to 6.2 MiB | 9.3 to 9.8 MiB | 15 MiB |
| Per connection, with 4,000 | 10.6 to 10.7 KiB | | 25 KiB |
| Per agent, with 100,000 | 1.2 to 1.3 KiB | 1.5 KiB | 2 KiB |
| Per agent, with 20,000 | **2.5 KiB** | **2.3 KiB** | 2 KiB |

The smaller size misses the goal because the figure includes about 15 MiB at a node, and 30 MiB at a hub, that a process keeps
once it has been busy. Kernel socket buffers are not counted. All processes of the restore scenario together peak at
5.8 GiB.

## Clients and gateways

`scripts/benchmark-clients` prints both tables. All processes share one 8-core AMD EPYC virtual machine,
with Python 3.11 and Node.js 20. These runs are closed loop and have no checker; any failed call aborts them.

Each client sends 1 KiB messages to the same client on another hub, and waits for `delivered`. A stream has 2,000 messages in
flight. Figures are the median and range of three rounds.

| Client | One at a time, p50 | Added; goal 1 ms | Stream, messages/s; goal 5,000 | Client CPU in the stream: send, handle |
|---|---|---|---|---|
| Bare HTTP API | 4.2 ms (4.1 to 4.5) | | 24,500 (22,000 to 24,800) | |
| Rust | 4.1 ms (3.8 to 4.1) | -0.37 ms (-0.47 to 0) | 21,300 (20,300 to 21,600) | 14 µs, 10 µs |
| Python, async | 4.9 ms (4.8 to 5.0) | 0.72 ms (0.29 to 0.93) | 16,500 (15,200 to 21,400) | 46 µs, 31 µs |
| Python, blocking | 6.4 ms (5.9 to 6.4) | **2.14 ms** (1.42 to 2.38) | 8,300 (8,000 to 8,500) | 116 µs, 94 µs |
| TypeScript | 5.2 ms (5.2 to 5.4) | **1.19 ms** (0.75 to 1.23) | 17,900 (16,700 to 21,200) | 55 µs, 32 µs |

The added time covers both ends. TypeScript and blocking Python miss the 1 ms goal: a lone message needs four HTTP calls, and in
blocking Python also four changes of thread. [journal/clients.md](clients.md) has what was tried.

A2A calls go to an agent on the Python SDK, one at a time, alternately direct and through the gateway and two hubs. Figures are
the median and range of three rounds.

| A2A call | Direct: p50, p99 | Gateway: p50, p99 | Added at p50; goal 10 ms |
|---|---|---|---|
| 1 KiB message and reply | 4.0 ms, 6.6 ms | 11.4 ms, 18.9 ms | 7.3 ms (6.0 to 7.9) |
| Task with artifacts | 5.5 ms, 10.1 ms | 14.0 ms, 25.8 ms | 8.5 ms (7.5 to 9.0) |
| Stream of 100 artifacts | 50.4 ms, 77.2 ms | 62.1 ms, 91.4 ms | **11.6 ms** (9.0 to 13.7) |

## Scale

Each figure in this section comes from one run of a release build on AMD EPYC virtual machines. Between machines, traffic
passes through tunnels that use their cores, and processor speeds can differ by a factor of two. The three regions have
round trips of 80, 230 and 300 ms. [lab-multi-host.md](../docs/lab-multi-host.md) has the commands. Results marked *earlier code*
date from before `94e323a`, when every hub start was broadcast, and were not measured again.

**No run of the design target has passed.** Both runs below lost links between some machines. Not reached: 1,000 machines,
and 125,000 rotations; the rotations ran at that rate for 150 s, which made 31,250.

### 1,000 hubs on 500 machines

*Earlier code.*
`scenarios/fleet/design-target.toml` has 1,000 hubs and 5,000,000 agents. It ran with `--node-placement spread` on 499
machines with 3 cores and one with 8, in three regions. The load is 21,000 messages a second (Zipf exponent 0.7), and
100,000 from second 160 to 175. From second 50, agents make 208 emergency rotations a second. At second 110, the hub with
100,000 agents and 50 others are restored from backups.

![Deliveries follow the offered load, and p99 latency peaks during the restore](images/design-target.svg)

| | Result |
|---|---|
| Violations and false alerts | 0, with all 5,380,844 messages checked |
| Delivered | 99.98%, and every message of the burst traffic |
| `latency_ms`, p50 and p99 | 342 and 2,600; for the burst traffic 501 and 1,660 |
| `recovery_ms`, p50 and p99 | 2,450 and 6,150 |
| `notice_recovery_ms.max` | 5,110; the largest hub was current 0.8 s after its start |
| `revocation_ms`, p50, p99 and max | 144, 426 and 1,060 |
| Bodies that a hub receives per rotation | 1.05 |

**The run failed its expectation that every message arrives: 1,207 expired.** Each was from or to a hub on one of three
machines whose tunnels to some other machines were down for minutes. A hub does not route envelopes around a broken path.

### 894 hubs on 894 machines

The same agents, load and faults ran at `1a42ad6` with `--node-placement with-hub`, on 888 machines with one core, five
with 2 and one with 8. Of 1,000 machines, 106 were left out because their tunnels failed a plain TCP probe of all pairs.

![Deliveries lag behind the burst on machines with one core](images/one-core-machines.svg)

| | Result |
|---|---|
| Violations | **92** of P4's time bound: an expiry was observed 3 to 12 s after it was due. None other, and no false alert, in 5,380,844 messages. |
| Delivered | 99.91%, and every message of the burst traffic; **4,938 expired** |
| `latency_ms`, p50 and p99 | 462 and 20,600; for the burst traffic 6,510 and 39,900 |
| `recovery_ms`, p50 and p99 | 5,900 and infinite |
| `notice_recovery_ms.max` | 14,000 |
| `revocation_ms`, p50 and p99 | 223 and 6,800 |

One core is too little for a hub, its nodes, the lab and the tunnels. The median machine was 55% busy before the
rotations and 71% during them, and the burst saturated 858. All late expiries fell in seconds 171 to 204, 77 of them on a
saturated machine. Before the burst, 22 machines already lacked tunnels to others.

### 40 hubs on 40 machines

Each machine has one hub. There are 200,000 agents in three regions. No run had a violation or a false alert.

| Scenario | Commit | Cores | Node placement | Result |
|---|---|---|---|---|
| `hub-restore` | `6fe041a` | 2 | `spread` | `recovery_ms.p99` 3,160 and `notice_recovery_ms.max` 999; all delivered. **Incomplete:** five hosts ended their setup up to 21 s late, before the restore. |
| `hub-restore` | Earlier code | 2 | `spread` | Passed; `recovery_ms.p99` 4,750 |
| `emergency-rotations` | `6fe041a` | 1 | `next-host` | Passed; `revocation_ms.p99` 1,430; no forgery accepted after revocation |
| `emergency-rotations` | Earlier code | 2 | `next-host` | Passed; `revocation_ms.p99` 278 |
| `cloned-identity` | `6fe041a` | 2 | `next-host` | Passed; `mailbox_recovery_ms.max` 2,430 |
| `fleet/burst` | `6fe041a` | 2 | `next-host` | Passed. `latency_ms.p99` is 1,190 at 8,330 messages a second, and 1,410 for a fan-out of 1,000. |
| `fleet/uneven` | `f8fc0ff` | 1 or 2 | `next-host` | Passed, with 60 nodes on 2 cores of which another program took a quarter |
| `fleet/machine-faults` | Near `fb3e091` | 1 or 2 | `next-host` | Passed; 99.85% of 297,186 background messages delivered, the rest `outcome_unknown` |

In `cloned-identity`, unaffected traffic over the 80 ms path has a p99 of 195 ms. That misses the target of the round trip
plus 100 ms. Four fifths of these messages are first contacts, which need a second round trip for the lookup.

`machine-faults` had two one-way partitions, two power losses that discarded unsynced writes, a disk at 100 operations a
second, a full disk, a pause of 40 s, a region cut off for 35 s, and a power loss of all 13 machines of a region. Ten
messages could not be fully checked, because a power loss took the lab's records. A run that also replaced a machine by
an empty one passed with earlier code.

![Delivery catches up after each fault](images/machine-faults.svg)

### Cost against the hub count

*Earlier code.*
`scripts/scale/measure.py HUB_COUNT`, on one machine with 32 cores, with `RAYON_NUM_THREADS=4 TOKIO_WORKER_THREADS=6`.
Each hub has one node, 20 agents and 2 messages a second. At that rate nothing is batched, so CPU per message is mostly
wake-ups. The runs with 40 and 200 hubs shared the machine, in separate network namespaces.

![Costs per hub at 40, 200 and 1,000 hubs](images/hub-count.svg)

| Per hub | 40 hubs | 200 | 1,000 | Target |
|---|---|---|---|---|
| CPU per message, µs | 1,701 | 1,789 | 2,119 | grows by at most half: met |
| Idle CPU, µs per second | 1,186 | 1,215 | 1,247 | logarithmic: met |
| Idle links dialed | 20 | 24 | 27 | logarithmic: met |
| Idle traffic with the lab's polling, bytes per second | 2,267 | 1,635 | 1,534 | logarithmic: met |
| Memory when idle and busy, MiB | 2.5, 2.8 | 2.7, 4.9 | 3.7, 7.3 | |
| Bodies per rotation | 1.01 | 1.05 | 1.07 | at most 2: met |
| Broadcast bytes per rotation | 1,012 | 1,226 | 1,463 | |
| `revocation_ms.p99`, at 10 rotations a second | 10 | 17 | 920 | |
| `recovery_ms.p99`, with 5% of the hubs restored | 114 | 152 | 1,620 | grows by at most half: **missed** |

At `6fe041a` the script ran only on 8 cores, with its constants lowered to 0.25 messages per hub and second and one
rotation a second. The two tables are not comparable.

| Per hub | 40 hubs | 1,000 | Target |
|---|---|---|---|
| CPU per message, idle CPU included, µs | 6,976 | 7,688 | grows by at most half: met |
| Idle CPU, µs per second | 1,260 | 1,141 | logarithmic: met |
| Bodies per rotation | 1.00 | 1.21 | at most 2: met |
| `revocation_ms`, p50 and maximum of 19 | 5, 10 | 137, 291 | |
| `recovery_ms`, p50 and p99 | 7, 47 (5 messages) | 8, 876 (152 messages) | grows by at most half: **missed** for the p99 |

With 1,000 hubs, 125 share a core, and 50 start at once. A start concerns only the hubs that have mail for it, but every
rotation wakes every hub.

### Soak

`zoweave-lab run scenarios/fleet/soak.toml` runs 8 hubs and 16 nodes for 32 minutes, with `notice_ttl` = 2 min,
`message_ttl` = 30 s and a fault about every 17 s. At `f8fc0ff` it passed on 8 cores, with 864,681 messages checked.
`scripts/scale/plot.py` draws all plots of this section.

![Memory, disk, descriptors and latency during the soak](images/soak.svg)

Hub memory, descriptors and latency level off. The p99 is the length of the faults. The 16 nodes have 290 MiB at minute
21, and 293 to 297 MiB from minute 25 on, so a slow further rise is not ruled out. In a run under a heap profiler, their
live heap stayed between 107 and 118 MiB from minute 11 to its end at minute 23.

Disk use keeps growing, by about 1 MiB a minute in all, because key logs and pins are never deleted. A rotation takes
about 400 bytes at each hub of its group and at each node that pins the agent.

### Sizing a hub

Measured in the run on 894 machines. Each hub also cosigns for about five others. Queued mail needs further
disk space, up to the hub's [quotas](../docs/configuration.md).

| Agents | Hubs | Messages sent per second | Cores used | Memory | Disk | Suggested machine |
|---|---|---|---|---|---|---|
| 5,500 | 894 | about 23 | 0.05; 0.09 during mass rotation | 68 MiB | 54 MiB | 1 core of its own, 512 MiB |
| 100,000 | 894 | about 420 | 0.55; 1.3 after a restore | 225 MiB | 200 MiB | 4 cores, 2 GiB |

A busy hub has two connections per other hub. Among 894 hubs it used 1,812 file descriptors; each node link adds one.

## The lab

`zoweave-lab run scenarios/NAME.toml` with 40 hubs and 200,000 agents, once each. All three passed. Memory is the sum of
the peaks of the hubs, the nodes and the lab; the goal is 10 GiB.

| Scenario | Starting processes and creating agents | Building key histories | Memory |
|---|---|---|---|
| `hub-restore` | 36 s | 41 s | 5.7 GiB |
| `emergency-rotations` | 29 s | none | 5.8 GiB |
| `cloned-identity` | 22 s | none | 4.9 GiB |

With its key histories, the setup of `hub-restore` **misses the target of one minute**; six further runs took 62 to 76 s. The
histories are real rotations, which six hubs verify and all 40 store, and they keep every core busy.

## The first figures with failover

These scenarios ran at `b0e06d03`, and the benchmarks at `d8c03a75`.

| Scenario | Figure | Result | Reference | Required, goal |
|---|---|---|---|---|
| `hub-outage`: a hub with 8,000 agents is away for 60 s | `latency_ms.max` to and from that hub | 1.45 s, 1.25 s | unaffected traffic: 0.73 s | 2 s, 0.4 s |
| `outage-paused` | The same | **4.9 s, 4.6 s** | NATS with three replicas: 5.2 s | 2.5 s, 1.5 s |
| `broken-paths` | `across`, maximum | 0.63 s; all delivered | | 5 s, 2 s |
| `site-crash` | Failed messages and tasks | 0 | | 0 |
| `node-restore` | Failed messages of the backlog | 5 of 983 | | only claimed ones |
| `hub-restore` | `recovery_ms.p99` | 1.3, **4.7, 1.7** s | 0.1: 1.7, 1.7, 2.7 s | 1.5 s, 0.25 s |
| | `notice_recovery_ms.max` | 1.7, **3.8, 3.1** s | 0.1: 2.1, 2.1, 3.3 s | 2 s, 0.5 s |
| | Unaffected traffic, p99 | **252, 722, 397** ms | 0.1: 119, 188, 253 ms | 100 ms, 25 ms |
| | CPU seconds of all hubs | 214, 203, 213 | 0.1: 143, 154, 158 | |
| | CPU seconds of all nodes | 343, 378, 366 | 0.1: 309, 335, 357 | |
| | Peak memory of all hubs | **2.7, 2.6, 2.8** GiB | 0.1: 2.1, 2.1, 2.0 GiB | 1.7 GB, 0.85 GB |
| `cloned-identity` | `mailbox_recovery_ms.max` | 2.6, 2.9, **3.1**, 2.8 s | 0.1: 2.3, 2.4, 2.5, 3.5 s | 3 s |
| `emergency-rotations`, at `78d46cc8` | `revocation_ms.p99` | **283 ms** | | 150 ms, 25 ms |
| `mass-rotation`: 5,000 at once | All witnessed and revoked | **3.5 s** | roofline 0.27 s | 3 s, 1 s |

The scenarios with 40 hubs and 200,000 agents nearly saturate these machines without any fault, and most misses follow from that.

### On a shared disk

Here 0.1 and `b0e06d03` ran alternately on one machine with 32 cores. Three scenarios ran at once, each pinned to 8 cores, so they competed for
the disk. The first run of 0.1 also lost much CPU time to the host. Why the failover is so much slower here has not been traced.

| Scenario | Figure | 0.1 | Now |
|---|---|---|---|
| `hub-outage` | `latency_ms.max` to the hub, s | 84, 67, 66 | **10.0, 8.8, 17.8** |
| | The same for unaffected traffic | 11.3, 2.1, 2.1 | 6.2, 2.3, 5.6 |
| `hub-restore` | `recovery_ms.p99` | 1,280, 1,030, 1,120 | 1,250, 1,400, 1,460 |
| | `notice_recovery_ms.max` | 1,450, 1,260, 1,460 | 1,600, 838, 713 |
| `cloned-identity` | `hot-spot` delivered; 99.5% is expected | **94.6, 99.2, 99.4** | **97.8, 98.6, 98.8** |
| `two-hubs` | `handler_latency_ms.p99` | 82, 14, 12 | **320, 25, 242** |
