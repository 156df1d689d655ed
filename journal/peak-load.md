# Peak load: every run

[Performance](../docs/performance.md#peak-load) has the summary. No run below had a finding of the checker, and every accepted message was delivered.

## Method

```sh
CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 \
  cargo build --release --locked -p zoweave -p zoweave-lab -p zoweave-bench
ulimit -n $(ulimit -Hn)
target/release/zoweave-lab run scenarios/limits/hot-hub.toml --report report.json
taskset -c 0-7 target/release/zoweave-bench throughput --rate 30000
taskset -c 0-7 target/release/zoweave-bench latency
```

Each series had a virtual machine with 32 AMD EPYC cores that ran nothing else. Their hosts had other work.

- **Series A** alternated `3ba8e75b` with 0.3 (`8e19ad32`), each with its own lab and the same scenario files. The host took 5 to 33% of the CPU time. 0.3 ran each limit once, and `benchmarks/six-hubs.toml` three times.
- **Series B** ran `ce76f162` alone. The host took 0 to 6%. There was no time for 0.3, or for three runs of most scenarios.

Later commits changed the batches of idle logins, the signing of enrollments and the announcements of mail. These runs do not cover that.
Cells are p50; p99; maximum in ms. A rate counts from the traffic's start to its last delivery.

## Six hubs on 8 cores, to the handler

| Rate | Series | 0.4: p50; p99 | NATS | CPU µs per message: 0.4; NATS | 0.3 |
|---|---|---|---|---|---|
| 30,000/s | A | 460; 8,700 | 602; 1,682 | 205; 206 | |
| | A | 933; 6,710 | 482; 1,562 | 207; 203 | |
| | A | 1,150; 14,600 | 148; 714 | 197; 206 | |
| | B | 144; 544 | 296; 1,181 | 215; 203 | |
| 833/s | A | 14.4; 31.6 | 6.32; 20.0 | 4,531; 3,645 | 16.1; 31.0 |
| | A | 6.82; 13.2 | 4.50; 10.1 | 4,528; 3,869 | 12.2; 34.1 |
| | A | 6.80; 15.8 | 3.75; 6.15 | 4,568; 3,749 | 11.0; 25.4 |
| | Earlier, at `f85da9b4` | 7.6, 7.7, 7.9; 14.2, 15.1, 16.0 | 4.7, 4.2, 4.4; 10.2, 7.5, 9.8 | | 7.6, 9.5, 9.6; 14.4, 18.4, 18.3 |

At 30,000/s both systems use about 6 of the 8 cores. In series A, most of Zoweave's p99 passed before the node accepted the send: `submit_delay_ms.p99` was 7,910, 6,260 and 14,000, against 41 in B.
So that rate has no reserve, and Zoweave's tail suffers more from a slow host than that of NATS. The search for the highest rate did not run.

## The scenarios

| Scenario, traffic | Series | Per second | To the handler | To `delivered` | Stolen CPU |
|---|---|---|---|---|---|
| `hot-hub` | A, 0.3 | 10,849 | 11,400; 36,700; 41,600 | 17,400; 37,100; 41,700 | |
| | A | 24,855 | 94.7; 208; 439 | 128; 274; 544 | 20% |
| | A | 24,700 | 296; 556; 853 | 399; 741; 1,050 | 33% |
| | A | 24,925 | 81.4; 196; 517 | 111; 266; 652 | 19% |
| | B | 24,925 | 37.9; 170; 378 | 51.4; 223; 498 | 0% |
| `hot-node-in-20k`, `peak` | A, 0.3 | 11,664 | 5,530; 12,700; 17,100 | 5,630; 12,800; 17,100 | |
| | A | 18,524 | 366; 3,700; 6,650 | 423; 3,750; 6,710 | 9% |
| | A | 18,863 | 270; 2,940; 5,120 | 327; 2,990; 5,170 | 10% |
| | A | 18,953 | 289; 2,800; 4,990 | 340; 2,840; 5,030 | 8% |
| | B | 19,265 | 193; 896; 2,200 | 232; 938; 2,210 | 0% |
| `hot-node-out-20k`, `peak` | A, 0.3 | 12,879 | 3,340; 12,400; 17,400 | 3,520; 12,500; 17,500 | |
| | A | 19,926 | 34.6; 63.6; 89.1 | 50; 90; 127 | 5% |
| | A | 19,932 | 34.5; 58.7; 79 | 49.7; 82.8; 108 | 6% |
| | A | 19,939 | 33.8; 81.4; 112 | 48.5; 115; 154 | 7% |
| `hot-hub-failover` | B | 7,986 | 21.5; 100; 348 | 29.2; 119; 372 | 3 to 5% |
| | B | 7,986 | 17.2; 175; 405 | 23.4; 209; 447 | 0 to 6% |
| The same with `rate = 17500` | B | 17,470 | 31.2; 235; 612 | 42.2; 294; 685 | 1 to 2% |
| `large-node-restart`, `to-node` | B | 97 | 13.4; 1,280; 1,540 | 16.5; 1,300; 1,560 | 0% |
| | B | 97 | 15.4; 1,400; 1,650 | 18.6; 1,420; 1,670 | 0% |
| | B | 97 | 14; 1,350; 1,610 | 16.9; 1,370; 1,620 | 0% |
| `key-leak`, with `revocation_ms` 111; 4,610; 9,760 | B | 4,502 | 71.6; 6,260; 19,200 | 91.3; 6,930; 21,100 | 0 to 1% |
| with 64.1; 901; 1,310 | B | 4,503 | 53.4; 5,420; 14,900 | 68.9; 6,220; 15,900 | 0% |
| `hot-hub-overload`, `twice` | B | 21,975 | 39.8; 114; 268 | 53.9; 152; 351 | 0% |
| `five` | | 46,473 | 892; 13,100; 18,000 | 1,080; 13,300; 18,000 | |
| `normal` | | 996 | 8.17; 5,140; 9,650 | 11; 5,330; 9,920 | |
| `control` | | 20 | 8.92; 47.8; 73.7 | 11.9; 61.3; 96.1 | |
| `backlog-drain`, `fresh` | B | 20 | 5.47; 228; 268 | 7.14; 275; 304 | 0% |
| `control` | | 20 | 10.1; 33.4; 66 | 13.9; 44.7; 80.2 | |
| `bursts`, `control` | B | 100 | 7.13; 732; 2,070 | 9.63; 878; 2,070 | 0 to 1% |
| `same-node` | | 99 | 7.17; 986; 2,120 | 9.73; 1,450; 2,350 | |
| `fan-out` | | | 559; 827; 832 | 598; 836; 837 | |
| `first8k` | | 7,920 | 22.2; 112; 249 | 31.2; 140; 290 | |
| `replica-loss`, `messages` | B | 1,999 | 11.5; 64.1; 838 | 16.6; 89.6; 849 | 0% |
| `tasks` | | 512 | 12.7; 383; 1,040 | 18.2; 404; 1,050 | |

- The backlog's last handler started at 110.1 s, 20.1 s after the nodes' restart.
- The tail of `key-leak` begins at the restore. During the rotations before it, the p99 was 164 and 152 ms.
- `five` is five times the highest rate of 0.3, but only 2.2 times `hot-hub`'s 25,000/s. Five times that rate did not run.
- The hub's longest step in `large-node-restart` was not measured. The longest wait of `control` was 61, 52 and 64 ms.

One earlier run of each at `c2ea6950`, on such a machine, gave these times to `delivered`. `key-leak` and the overload's `normal` were better than in series B, for an unknown reason.

| Scenario | Result |
|---|---|
| `hot-hub`, `hot-node-in-20k`, `hot-node-out-20k` | p99 357, 1,030 and 45 ms |
| `hot-node-in-35k`, `hot-node-out-35k` | 21,800/s and 31,300/s |
| `hot-hub-failover`, `large-node-restart`, `backlog-drain`'s `fresh` | Longest wait 375, 1,550 and 330 ms |
| `key-leak` | p99 5,520 ms, and 4,870 to the handler; revocation p99 541 ms |
| `bursts` | Other mail's longest wait 2,020 and 2,310 ms |
| `hot-hub-overload` | 41,300/s of 56,000; p99 of `control` 64 ms, and of `normal` 1,830 ms |

## The release

Three series alternated with 0.3, each on another machine with 32 cores. [Performance](../docs/performance.md#peak-load) has their runs.

| Commit | Scenarios |
|---|---|
| `8b39fbbc` | `large-node-restart`, `hot-hub-failover`, `backlog-drain` |
| `c85000bf`, before the overload's fixes | `key-leak`, `bursts`; once each `aged-log-failback`, `hot-hub-overload`, and `hub-outage` on 16 cores |
| `66665342`, after them | `latency`, `throughput`, `memory`, `hot-hub`, `hot-node-in-20k`, `hot-node-out-20k` |

**0.3 does much better on these machines than its earlier figures said,** which came from about 10 shared cores. Its failover took 2.3 to 2.7 s instead of 96, its drain 40 s instead of 80, and in `bursts` it is about as fast as 0.4.
In the third series the host took more CPU time in each later run: the machine's cores waited for 1, 16, 8, 135, 388 and 192 s. `memory` printed nothing in three of its six runs, probably at its time limit of 100 s.

In that series `hot-hub` and `hot-node-in-20k` were slower than in most earlier runs, and we suspected the overload's fixes. A fourth series alternated the commits before and after them, on a host that took almost no CPU time.

| p99 to `delivered`, ms | `8b39fbbc` | `9ce9f42f` |
|---|---|---|
| `hot-hub` | 338, 364, 288 | 256, 455, 258 |
| The same to the handler, which the scenario bounds at 250 | 261, 297, 221 | 191, 384, 192 |
| `hot-node-in-20k`, at 19,100 to 19,400 a second | 552, 914, 1,550 | 1,230, 807, 1,080 |

The ranges overlap, so it shows no cost of those fixes. The third series' machine is the likelier cause.

## Where the time goes

These are the first runs of `hot-hub-failover` (series B) and `hot-hub` (series A). The limit is 7 ms to the handler, and 10 ms to `delivered`.

| Phase | Seconds | Handler: p50; p99 | Known peers | `delivered` | Hubs finished after the phase: 50%; last | Hubs' longest wait: 50%; last |
|---|---|---|---|---|---|---|
| `before` | 0-14 | 21.4; 93.1 | 20.8; 83.7 | 29.2; 114 | 22.6; 37.3 | 269; 314 |
| `kill-1-start` | 14-21 | 29.7; 215 | 28.4; 213 | 39.1; 245 | 26.2; 80.8 | 231; 372 |
| `kill-1-during` | 21-30 | 22; 71.5 | 21.1; 67.2 | 29.4; 85.5 | 32.8; 53 | 110; 141 |
| `kill-1-end` | 30-37 | 29.2; 149 | 28; 144 | 38.6; 175 | 26.7; 66.7 | 184; 281 |
| `kill-1-after` | 37-85 | 20.4; 72.5 | 19.9; 69.5 | 27.7; 89.1 | 13.1; 34 | 149; 206 |
| `hot-hub` | 0-20 | 94.7; 208 | 92.5; 194 | 128; 274 | 104; 110 | 338; 544 |

Pairs are hubs; nodes, per message.

| Phase | Computing | Kernel | Disk wait | Stolen | Idle | CPU, ms | Syncs | Frames | Wake-ups | Packets | ms per sync |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `before` | 31% | 20% | 9% | 5% | 35% | 0.62; 1.26 | 0.7; 1.3 | 7.4; 3.5 | 4.7; 8.3 | 11.1 | 1.52; 1.49 |
| `kill-1-start` | 29% | 19% | 7% | 4% | 43% | 0.50; 1.15 | 0.6; 1.3 | 5.3; 3.2 | 3.9; 7.9 | 9.7 | 1.37; 1.30 |
| `kill-1-during` | 29% | 20% | 8% | 5% | 38% | 0.56; 1.22 | 0.7; 1.4 | 7.6; 3.6 | 4.1; 8.7 | 11.0 | 1.37; 1.31 |
| `kill-1-end` | 30% | 20% | 6% | 3% | 41% | 0.60; 1.17 | 0.6; 1.3 | 6.6; 3.1 | 4.5; 7.9 | 10.1 | 1.29; 1.24 |
| `kill-1-after` | 32% | 21% | 9% | 5% | 33% | 0.70; 1.23 | 0.7; 1.4 | 7.8; 3.6 | 5.5; 8.5 | 11.9 | 1.44; 1.38 |
| `hot-hub` | 33% | 14% | 11% | 20% | 22% | 0.19; 0.45 | 0.1; 0.2 | 1.5; 0.7 | 0.8; 1.2 | 2.2 | 3.54; 3.77 |

## Replaced figures

On 0.2 at `d8c03a75`, one pair of nodes delivered 12,600/s at saturation and 12,700/s at twice that load. The p99 was 130 ms for 2,000 first contacts a second, and 221 ms for a fan-out of 1,000.
