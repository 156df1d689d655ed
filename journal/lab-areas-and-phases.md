# Areas, phases and slow machines in the lab

**Problem.** The main job's figures came from ad hoc scripts over the histories of 40 machines. One machine had no
distance between hubs, and the report mixed the waits before, at and after a fault. No action made a disk or a CPU slow.

All figures here are from a virtual machine with 32 cores and a load average of 60 to 480. They show that the tools work, and not how fast the system is.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Delays on one host | The existing TCP proxy, also on a node's links to its cosigners. It needs no privileges. | `netem`, which needs root and an address per area. |
| The proxy's timer | One thread with a sorted map. | Tokio's rounds up to a millisecond, so a round trip of 2 ms would take up to 4. `timerfd` would end the build on other systems. |
| Areas on several hosts | They follow the hosts, and the lab adds nothing. | Areas by hub index, which put one machine in several areas unless the host count is a multiple of theirs. |
| A message's phase | Its scheduled time. A fault's phase begins 2 s early, to include what is in transit. | Its finish time, which removes the slowest messages from `before`. |
| Slow disk | A preloaded library that reads its delay from a file at each sync. | A device mapper or cgroup needs root. A seccomp supervisor would slow every sync while the fault is off. |
| Throttled CPU | SIGSTOP and SIGCONT with a fixed duty cycle, like time stolen by a host. | A cgroup quota needs root, and stops a process only once it has used its share. |
| Syncs and frames | Two counters in the product's metrics. | The commit histogram skips overlapping syncs. `/proc` counts flushes and packets only per machine. |

Neither slow action excuses anything in the check.

`overhead_ms` subtracts a round trip for every first contact, and about half of a run's messages are first contacts. A system that
avoids that round trip gets a negative overhead for them, which counts as 0 and lowers the median. `known_overhead_ms` omits them for that reason.

## Wrong guesses

- The false `cold_start` alerts were thought to need several hosts. Every run had them: [bug 48.1](bugs/48.1-lab-starts-as-restored.md).
- `slow-members.toml` first had 4 ms between its areas, to make hub 1 the backup. Hub 4 became the backup, because hubs do not compare
  round trips below 10 ms, so the "backup" faults hit a plain cosigner. It now has 25 ms.
- A first run of that scenario showed a p50 of 2 s while a cosigner's links were slow. The table's `ms per sync` was 99 in that phase, and 0.7 in an earlier one:
  other programs had saturated the disk.

## First results

`slow-members.toml` at `f5cb0ee3`, before the quorum log. Each cell is `latency_ms` p50; p99 in the middle of the fault. Before any fault it was 94; 136.

| | Syncs 200 ms longer | Round trips 400 ms longer | 5% of the CPU |
|---|---|---|---|
| A cosigner | 90; 146 | 92; 127 | 79; 111 |
| The backup | 738; 846 | 847; 893 | 186; 363 |
| The primary | 867; 1,270 | 915; 1,090 | 535; 701 |

`zoweave-bench` now compares six hubs with replicated NATS. The two leaf nodes that it used before had no replicas, and so promised less than a group.
The senders and the recipients are on different hubs, so that every message crosses a link between hubs.

| At `f5cb0ee3` | Zoweave | Reference |
|---|---|---|
| Highest rate on 8 shared cores, one run | 18,000/s | NATS: 33,000/s |
| CPU per lone message, ms, alternating runs | 10.3, 9.7 | 0.3: 10.0, 10.3 |
