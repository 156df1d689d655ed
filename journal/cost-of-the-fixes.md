# The cost of the fixes in 0.3

The last commit measured is `9fbe4284`. The fixes between `79adbac` (release 0.2) and it raise the hubs' CPU time per message by 26 to 66%, and the nodes' by up to 32%.
Earlier commits, against faster runs of 0.2, showed up to 101% for the hubs.
**The longest wait in a hub's outage missed the required 2 s in two runs of three**, with 4.1 and 3.1 s, and **revocation missed its p99 of 150 ms** in the same two, while the host was short of CPU.
**Unaffected traffic in both scenarios misses its p99 of 100 ms in every run.**
The fixes stay, and nothing was optimized. The earlier measurements, at `5c075a84`, `d19ebc0c` and `630ba1a`, follow those at `9fbe4284`.

## Method

Each commit ran with its own lab and checker. The scenario files are the same in both.

```sh
cargo build --release --locked --workspace --bin zoweave --bin zoweave-lab
taskset -c 0-7 target/release/zoweave-lab run scenarios/two-hubs.toml --report two-hubs.json
taskset -c 0-7 target/release/zoweave-lab run scenarios/hub-outage.toml --report hub-outage.json
taskset -c 0-7 target/release/zoweave-lab run scenarios/benchmarks/emergency-rotations.toml --report emergency-rotations.json
```

The virtual machine had 32 AMD EPYC cores, 128 GiB and no other work; its host had other tenants. The commits alternated, three times each, without a warm-up.
A cell lists every run in order, and a ratio compares medians. CPU per message is `resources.KIND.cpu_seconds` divided by the scheduled messages of all traffic.

## Three scenarios at `9fbe4284`

Each run executed the three scenarios one after the other. All 18 executions passed, and delivered every message. The scenarios' checks do not limit latency.
The host was short of CPU during the second and third runs of both commits. No run was repeated, and the medians include them, so the ratios are imprecise.

| Figure | `79adbac` | `9fbe4284` |
|---|---|---|
| The virtual CPUs' wait for the host's, over the three scenarios, s | 2.6, 70, 27 | 0.6, 73, 66 |

### `two-hubs`, 16,842 messages

| Figure | `79adbac` | `9fbe4284` | Ratio |
|---|---|---|---|
| `latency_ms.p50` | 6.85, 5.32, 7.52 | 8.42, 10.1, 8.58 | 1.3 |
| `latency_ms.p99` | 17.4, 8.97, 16.5 | 15.3, 19.3, 14.1 | 0.9 |
| `latency_ms.max` | 41.6, 35.9, 43.9 | 40.5, 49.7, 38.0 | 1.0 |
| `handler_latency_ms.p50` | 4.53, 3.52, 4.94 | 6.37, 7.59, 6.51 | 1.4 |
| `handler_latency_ms.p99` | 11.4, 6.31, 11.7 | 12.2, 15.2, 11.2 | 1.1 |
| Hubs' CPU per message, ms | 0.93, 0.81, 0.92 | 1.52, 1.57, 1.50 | 1.66 |
| Nodes' CPU per message, ms | 1.88, 1.54, 1.86 | 1.77, 1.91, 1.74 | 0.95 |
| Peak memory of both hubs, MB | 77.3, 76.4, 76.4 | 77.1, 75.7, 75.9 | 0.99 |
| Peak memory of all nodes, MB | 101, 100, 97.6 | 106, 107, 107 | 1.07 |

The hubs' CPU per message is about that of `5c075a84`. The ratios are lower than there because `79adbac` ran slower this time.

### `hub-outage`, 116,069 messages

| Figure | `79adbac` | `9fbe4284` | Ratio |
|---|---|---|---|
| `to-hub`, `latency_ms.max` | 519, 279, 613 | 1,150, 3,680, 2,850 | 5.5 |
| `from-hub`, `latency_ms.max` | 435, 241, 664 | 1,080, 4,000, 3,110 | 7.1 |
| `background`, `latency_ms.max` | 481, 255, 673 | 1,090, 4,110, 2,760 | 5.7 |
| `tasks`, `latency_ms.max` | 469, 237, 578 | 1,030, 3,300, 2,620 | 5.6 |
| Unaffected traffic (`control`), `latency_ms.p50` | 8.81, 7.80, 8.49 | 156, 389, 332 | 39 |
| Its `latency_ms.p99` | 44.5, 25.5, 165 | 468, 920, 933 | 21 |
| Its `latency_ms.max` | 166, 50.7, 664 | 739, 1,310, 1,340 | 7.9 |
| Hubs' CPU per message, ms | 1.97, 1.89, 1.94 | 2.76, 2.35, 2.44 | 1.26 |
| Nodes' CPU per message, ms | 2.57, 2.44, 2.53 | 3.04, 3.42, 3.35 | 1.32 |
| Peak memory of all hubs, GB | 1.09, 1.14, 1.07 | 1.00, 0.98, 1.00 | 0.92 |
| Peak memory of all nodes, GB | 3.39, 3.38, 3.37 | 3.52, 3.53, 3.52 | 1.04 |

The first run of `9fbe4284` resembles the two undisturbed runs of `5c075a84`, and the other two resemble its disturbed one.
That suggests the host as the cause of the waits above 2 s, but one undisturbed run does not prove it. `79adbac` stayed below 0.7 s in every run.
The first pair of runs alone gives CPU ratios of 1.40 for the hubs and 1.18 for the nodes.

### `benchmarks/emergency-rotations`, 105,956 messages

| Figure | `79adbac` | `9fbe4284` | Ratio |
|---|---|---|---|
| `revocation_ms.p99` | 16.3, 33.5, 21.8 | 89.7, 159, 185 | 7.3 |
| `background`, `latency_ms.p99` | 21.3, 190, 26.5 | 223, 388, 557 | 15 |
| `from-compromised`, `latency_ms.p99` | 21.4, 219, 30.1 | 256, 511, 669 | 17 |
| Unaffected traffic (`control`), `latency_ms.p50` | 8.23, 10.5, 9.89 | 51.7, 110, 164 | 11 |
| Its `latency_ms.p99` | 22.3, 204, 28.4 | 221, 372, 473 | 13 |
| Its `latency_ms.max` | 65.0, 474, 59.8 | 397, 529, 660 | 8.1 |
| Hubs' CPU per message, ms | 2.05, 2.17, 2.22 | 3.68, 3.45, 3.23 | 1.59 |
| Nodes' CPU per message, ms | 2.73, 2.93, 2.94 | 3.12, 3.35, 3.49 | 1.14 |
| Peak memory of all hubs, GB | 1.02, 1.02, 1.03 | 1.00, 0.99, 0.93 | 0.97 |
| Peak memory of all nodes, GB | 3.36, 3.35, 3.35 | 3.50, 3.49, 3.51 | 1.04 |

The first pair of runs alone gives CPU ratios of 1.80 for the hubs and 1.15 for the nodes.

## `two-hubs` at `5c075a84`

It ran alone, with 16,842 messages. All six runs passed.

| Figure | `79adbac` | `5c075a84` | Ratio |
|---|---|---|---|
| `latency_ms.p50` | 5.34, 4.73, 5.00 | 8.86, 8.67, 7.61 | 1.7 |
| `latency_ms.p99` | 8.59, 8.01, 8.30 | 14.9, 14.0, 12.0 | 1.7 |
| `latency_ms.max` | 40.6, 29.7, 33.1 | 41.2, 45.2, 42.4 | 1.3 |
| `handler_latency_ms.p50` | 3.53, 3.14, 3.31 | 6.73, 6.59, 5.80 | 2.0 |
| `handler_latency_ms.p99` | 6.14, 5.65, 5.89 | 11.9, 10.9, 9.36 | 1.9 |
| Hubs' CPU per message, ms | 0.82, 0.77, 0.77 | 1.54, 1.55, 1.45 | 2.01 |
| Nodes' CPU per message, ms | 1.56, 1.41, 1.44 | 1.79, 1.77, 1.54 | 1.23 |

## `hub-outage` at `5c075a84`

It ran alone, with 116,069 messages. All six runs passed, and no message failed; the scenario's checks do not limit latency.

| Figure | `79adbac` | `5c075a84` | Ratio |
|---|---|---|---|
| `to-hub`, `latency_ms.max` | 362, 174, 228 | 1,150, 3,310, 1,550 | 6.8 |
| `from-hub`, `latency_ms.max` | 297, 149, 195 | 1,330, 2,710, 1,310 | 6.8 |
| Unaffected traffic (`control`), `latency_ms.p50` | 7.58, 7.51, 7.31 | 125, 326, 135 | 18 |
| Its `latency_ms.p99` | 39.4, 24.4, 26.0 | 427, 798, 582 | 22 |
| Its `latency_ms.max` | 219, 81, 74 | 620, 1,100, 927 | 11 |
| Hubs' CPU per message, ms | 1.82, 1.84, 1.79 | 2.83, 2.41, 2.82 | 1.55 |
| Nodes' CPU per message, ms | 2.37, 2.35, 2.32 | 2.88, 3.25, 2.94 | 1.25 |
| Peak memory of all hubs, GB | 1.13, 1.15, 1.13 | 1.03, 0.98, 1.03 | 0.91 |

During the second run of `5c075a84`, counting both scenarios, the virtual CPUs waited 56 s for the host's, against at most 0.6 s in the other five.
That may explain its latencies. It was not repeated, and the medians include it.

Hubs and nodes use 6.0 of the 8 cores, against 4.4. For every figure of both scenarios, the ranges at `5c075a84` and `630ba1a` overlap,
so three runs do not separate the cost of the later fixes from noise.

## `hub-restore` and `cloned-identity` at `d19ebc0c`

Each ran alone. All twelve runs passed. The virtual CPUs waited at most 1.6 s per run for the host's.

| Scenario | Figure | `79adbac` | `d19ebc0c` | Ratio |
|---|---|---|---|---|
| `hub-restore` | `recovery_ms.p99` | 98.7, 279, 118 | 1,160, 1,470, 1,360 | 12 |
| | `notice_recovery_ms.max` | 634, 895, 745 | 1,530, 1,630, 1,520 | 2.1 |
| | Unaffected traffic, `latency_ms.p50` | 9.64, 12.4, 11.0 | 207, 329, 209 | 19 |
| | Its `latency_ms.p99` | 105, 222, 185 | 742, 913, 611 | 4.0 |
| | CPU seconds of all hubs | 202, 215, 212 | 260, 253, 266 | 1.23 |
| | CPU seconds of all nodes | 261, 281, 275 | 290, 316, 297 | 1.08 |
| | Peak memory of all hubs, GB | 1.47, 1.48, 1.45 | 1.45, 1.44, 1.43 | 0.98 |
| `cloned-identity` | `outcome_unknown` among 6,212 of `hot-spot` | 0, 1, 4 | 11, 17, 8 | 11 |
| | `mailbox_recovery_ms.max` | 2,270, 2,690, 2,510 | 2,820, 2,870, 2,960 | 1.14 |
| | Unaffected traffic, `latency_ms.p50` | 7.88, 10.8, 8.77 | 79.2, 136, 117 | 13 |
| | Its `latency_ms.p99` | 225, 179, 323 | 375, 445, 391 | 1.7 |
| | CPU seconds of all hubs | 103, 127, 113 | 194, 189, 189 | 1.67 |
| | CPU seconds of all nodes | 138, 169, 149 | 167, 179, 175 | 1.17 |

## `two-hubs` at `630ba1a`

It ran alone, with 16,842 messages. All six runs passed.

| Figure | `79adbac` | `630ba1a` | Ratio |
|---|---|---|---|
| `latency_ms.p50` | 5.13, 5.06, 4.80 | 8.18, 8.69, 8.68 | 1.7 |
| `latency_ms.p99` | 8.62, 8.96, 8.43 | 13.8, 15.1, 15.2 | 1.8 |
| `latency_ms.max` | 39.3, 32.1, 29.3 | 48.5, 40.4, 41.2 | 1.3 |
| `handler_latency_ms.p50` | 3.41, 3.36, 3.20 | 6.22, 6.62, 6.61 | 2.0 |
| `handler_latency_ms.p99` | 6.07, 6.32, 5.92 | 11.0, 12.0, 11.7 | 1.9 |
| Hubs' CPU per message, ms | 0.80, 0.79, 0.77 | 1.51, 1.53, 1.51 | 1.92 |
| Nodes' CPU per message, ms | 1.50, 1.47, 1.43 | 1.65, 1.73, 1.73 | 1.18 |

## `hub-outage` at `630ba1a`

It ran alone, with 116,069 messages. All six runs passed; the scenario's checks do not limit latency.

| Figure | `79adbac` | `630ba1a` | Ratio |
|---|---|---|---|
| `to-hub`, `latency_ms.max` | 274, 182, 495 | 676, 1,050, 1,620 | 3.8 |
| `from-hub`, `latency_ms.max` | 220, 138, 483 | 681, 1,040, 1,310 | 4.7 |
| Unaffected traffic (`control`), `latency_ms.p50` | 8.04, 7.65, 8.80 | 103, 156, 123 | 15 |
| Its `latency_ms.p99` | 27.7, 24.0, 71.9 | 319, 562, 481 | 17 |
| Its `latency_ms.max` | 77, 60, 185 | 646, 772, 890 | 10 |
| Hubs' CPU per message, ms | 1.90, 1.86, 2.00 | 2.97, 2.81, 2.87 | 1.51 |
| Nodes' CPU per message, ms | 2.48, 2.41, 2.61 | 2.78, 2.97, 2.84 | 1.15 |
| Peak memory of all hubs, GB | 1.14, 1.14, 1.17 | 1.03, 1.01, 1.01 | 0.89 |

Hubs and nodes used 6.1 of the 8 cores, against 4.6, and the lab runs on the same cores. Waiting for a core may explain why the median latency
grows by 115 ms here and by 4 ms with two hubs. No run was profiled, so the cost is not attributed to single fixes.

## Three scenarios side by side at `630ba1a`

These ran once per commit, at the same time, on 8 separate cores each and one shared disk. They probably disturbed each other: at `79adbac`,
unaffected traffic in `cloned-identity` had 100 times the p99 of the earlier runs on the steady machine below.
The 11 minutes of `scenarios/emergency-rotations.toml` were not run; the version in `scenarios/benchmarks` takes two.

| Scenario | Figure | `79adbac` | `630ba1a` |
|---|---|---|---|
| `hub-restore` | Checks | Passed | Passed |
| | `recovery_ms.p99` | 89.5 | 876 |
| | `notice_recovery_ms.max` | 581 | 1,450 |
| | Unaffected traffic, `latency_ms`: p50; p99 | 9.54; 42.6 | 131; 1,470 |
| | CPU seconds: hubs; nodes | 191; 241 | 293; 290 |
| | Peak memory of all hubs, GB | 1.66 | 1.43 |
| `cloned-identity` | Checks | **Failed** | **Failed** |
| | `hot-spot` delivered, % | 98.47 | 98.08 |
| | `mailbox_recovery_ms.max` | 6,510 | 4,420 |
| | Unaffected traffic, `latency_ms`: p50; p99 | 26; 2,420 | 1,530; 3,920 |
| | CPU seconds: hubs; nodes | 108; 162 | 140; 185 |
| `benchmarks/emergency-rotations` | Checks | Passed | Passed |
| | `revocation_ms.p99` | 272 | 635 |
| | Unaffected traffic, `latency_ms`: p50; p99 | 12.5; 2,270 | 655; 3,650 |
| | CPU seconds: hubs; nodes | 209; 299 | 323; 356 |

`cloned-identity` expects 99.5% of `hot-spot` to be delivered. 95 and 119 of those messages ended as `outcome_unknown`. The checker found no violated
promise in either run. Whether `630ba1a` passes that scenario alone was not measured.

## The figures that these replace

The machines are those of [Performance](../docs/performance.md#method). A bold figure misses its requirement.

On the steady machine, `101fe43d` and 0.1 ran alternately:

| Scenario | Figure | Result | 0.1 | Required, goal |
|---|---|---|---|---|
| `hub-outage`: a hub with 8,000 agents is away for 60 s | `latency_ms.max` to that hub | 963, 388, 405 | 66,900, 65,500, 66,400 | 2,000, 400 |
| | The same from that hub | 660, 312, 353 | 66,700, 65,600, 66,100 | 2,000, 400 |
| | Unaffected traffic, `latency_ms.p99` | **185**, 34, 85 | 415, 336, 330 | 100, 25 |
| | CPU seconds of all hubs | **220, 222, 227** | 143, 121, 138 | 1.5 times 0.1's |
| | CPU seconds of all nodes | **295, 285, 298** | 318, 275, 303 | 0.85 times 0.1's |
| | Peak memory of all hubs, GB | 1.11, 1.16, 1.16 | 1.69, 1.77, 1.67 | |
| `cloned-identity` | `hot-spot` delivered, % | 100, 100, 99.98 | 99.93, 100, 99.93 | 99.5 |
| | `mailbox_recovery_ms.max` | 2,350, 2,340, 2,290 | 2,280, 2,280, 2,300 | 3,000 |
| | Unaffected traffic, `latency_ms.p99` | 18, 20, 22 | 56, 198, 91 | 100, 25 |

So did `d75dd1bf` and the [baseline](baseline.md), in `hub-restore` without its key histories:

| Figure | Result | Baseline | Required, goal |
|---|---|---|---|
| `recovery_ms.p99` | 96, 75, 109 | 8,520, 4,160, 5,830 | 1,500, 250 |
| `notice_recovery_ms.max` | 368, 290, 301 | 8,600, 4,270, 5,650 | 2,000, 500 |
| Unaffected traffic, `latency_ms.p99` | **165**, 51, 69 | 264, 167, 138 | 100, 25 |
| Peak memory of all hubs, GB | 1.18, 1.16, 1.16 | 0.85, 0.84, 0.84 | 1.7, 0.85 |

On the shared machines, at `a76d827c`:

| Scenario | Figure | Result | Required, goal |
|---|---|---|---|
| `hub-restore` | `recovery_ms.p99` | 1,470 | 1,500, 250 |
| | `notice_recovery_ms.max` | **2,280** | 2,000, 500 |
| | Unaffected traffic, `latency_ms.p99` | **759** | 100, 25 |
| | Peak memory of all hubs, GB | 1.47 | 1.7, 0.85 |
| `cloned-identity` | `hot-spot` delivered, %, at median latencies of 12, 158 and 694 ms | 99.97, **99.42, 98.25** | 99.5 |
| | `mailbox_recovery_ms.max` | 2,690, **3,600, 6,610** | 3,000 |
| `emergency-rotations` | `revocation_ms.p99` | **159** | 150, 25 |
| | Unaffected traffic, `latency_ms.p99` | **222** | 100, 25 |

At `d8c03a75`, on a noisy machine, `zoweave-bench latency` had a `handler_latency_ms` of 12 at p50 and 53 at p99. The roofline was 1.4, and the p99 of NATS 29.
