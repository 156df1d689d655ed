# Figures that were last measured on 0.2

They ran on 8 cores of shared virtual machines unless stated. [Performance](../docs/performance.md) has the method, and the figures of 0.4. A bold figure missed its requirement.

## Faults

The scenarios with 40 hubs and 200,000 agents saturate the slower shared machines without any fault. These ran there on 0.2, at `a76d827c`:

| Scenario | Figure | Result | Required, goal |
|---|---|---|---|
| `outage-paused` | `latency_ms.max` to the hub. NATS with three replicas: 4,440, 5,000. | 2,290, **5,930** | 2,500, 1,500 |
| | For comparison, `latency_ms.p99` without a fault | 135, 1,440 | |
| `broken-paths` | `across`, `latency_ms.max`; all delivered | 1,390 | 5,000, 2,000 |
| `site-crash` | Failed messages | 0 | 0 |
| `node-restore` | Failed messages of the backlog | 5, or 0.5% | only claimed ones |
| `mass-rotation` of 5,000, at earlier commits | All witnessed and revoked, s; the roofline is 0.27 | **3.5, 9.0** | 3, 1 |

[The journal](view-change-time.md) has smaller runs with other outages, a crash loop and several failed hubs.

## Messages

These ran once each on 0.2, at `d8c03a75`.

| Benchmark | Figure | Result | Reference |
|---|---|---|---|
| `relay`: one hub, sealed in advance, closed loop | Envelopes per second on one core | 169,000 | |
| `serial-consumer.toml`: `max_in_flight = 1`, backup 80 ms away | Messages per second | 745 | 100 required |
| `payloads`, closed loop | One message of 100 B, 1 MiB and 16 MiB until `delivered`, ms | 5.0, 13, 154 | two synced writes: 0.4, 1.1, 15 |
| | A stream of 10 KiB, 1 MiB and 16 MiB messages, MiB/s | 118, 263, 177 | |
| `patterns`, `latency_ms.p99` | 10,000 updates of one task at once | 686 | 82 for 1,000 |
| | Beside a slow consumer | 17 | 17 beside a fast one |
| | Beside payloads of up to 16 MiB | **103** | 28 beside small ones |
| `agents`: 100,000 on one node | `agent create`, `agent rotate --all` and a restart, s | 13, 15, 9.1 | a tenth: 1.1, 1.3, 0.7 |

## Separate machines

These scenarios last ran on separate machines with 0.2, on 2 cores each ([journal](fleet-runs.md)):

| Scenario | Result |
|---|---|
| `hub-restore`, `fleet/uneven`, `broken-paths`, `site-crash`, `fleet/burst`, `fleet/machine-faults` | Passed; `recovery_ms.p99` 2,380 |
| `cloned-identity`, `node-restore` | **Failed**, with nodes 300 ms from their hub: 98.96% and 99.45% delivered, against 99.5% and 99.9% |

## Soak

These are the first 60 minutes of `fleet/soak.toml` on 0.2, at `79ee414f`, on four machines and without link-time optimization. 21 of its 1,436,829 plain messages failed.
Its check passed only with the clocks' drift of 0.1 s, which was measured afterwards, as their error.

| Minutes | 10 to 20 | 30 to 40 | 50 to 60 |
|---|---|---|---|
| Memory of 8 hubs; of 16 nodes, MiB | 225; 354 | 223; 392 | 217; 397 |
| Disk, MiB | 81; 208 | 91; 240 | 98; **263** |
| Descriptors | 355; 385 | 357; 392 | 358; 390 |
| `latency_ms`, p50; p99 | 39; 5,330 | 67; 5,380 | 39; 5,210 |

A node's disk keeps growing by about 4.5 MiB an hour. Nodes never delete their peers' key events.

## The lab

On 0.2, with 40 hubs and 200,000 agents, the lab starts its processes and creates the agents in about 35 s. The key histories of `hub-restore` take another
38 to 53 s. All processes together peak at 7 GiB.
