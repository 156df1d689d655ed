# The baseline

Later versions are measured against commit `3c3203f`, tagged `baseline`. It is the untuned product at the time when the
lab could first run `two-hubs.toml` and `hub-restore.toml`. These figures were measured afterwards, from that commit's
own source, lab and scenario files:

```sh
git worktree add ../baseline baseline && cd ../baseline
cargo build --release -p zoweave -p zoweave-lab
target/release/zoweave-lab run scenarios/two-hubs.toml
target/release/zoweave-lab run scenarios/hub-restore.toml
```

The machine was a VM with 8 AMD EPYC cores and 32 GiB that ran nothing else. Each cell is the median and range of 3 runs.

## two-hubs.toml

All 3 runs passed, and delivered all 16,523 messages.

| Figure | Value |
|---|---|
| `handler_latency_ms.p50` | 7.01 (6.32 to 7.35) |
| `handler_latency_ms.p99` | 18.3 (17.2 to 20.3) |
| `latency_ms.p99` | 28.8 (27.8 to 32.7) |
| CPU seconds of both hubs | 13.8 (13.7 to 14.1), or 0.84 ms per message |
| CPU seconds of the nodes | 69.8 (67.3 to 71.5), or 4.2 ms per message |
| Peak memory of the hubs, and of the nodes | 46 MiB, 88 MiB |

## hub-restore.toml

All 3 runs **failed**.

| Figure | Value |
|---|---|
| `recovery_ms.p50` | 48,100 (32,300 to 51,400) |
| `recovery_ms.p99` | infinite in every run |
| `notice_recovery_ms.max` | 46,200 (27,100 to 52,100) |
| `traffic.control.latency_ms.p99` | 9,270 (3,650 to 10,700) |
| Failed messages, of 88,545 | 1,567 (272 to 2,083), most of them expired |
| False alerts | 300 `unconfirmed` in every run |
| Violations | 3 (0 to 19) of P4: an outcome later than its bound |
| CPU seconds of the hubs, and of the nodes | 151 (139 to 175), 460 (433 to 464) |
| Peak memory of the hubs, and of the nodes | 1.3 GiB, 3.6 GiB |
| Setup in seconds: processes, agents, key histories | 7.8 (7.6 to 7.9), 57 (55 to 64), 152 (145 to 186) |

The run used about 650 of the machine's 720 CPU seconds, and even the control traffic waited for seconds, so these
figures describe an overloaded machine. The false alerts equal the 300 offline agents. The likely cause, which was not
traced, is that the hub had not replicated their detach in the 7 s between their node's kill and its own.
