# One backup, or the first of two

## Problem

Every claim waits for the backup's sync. With two backups, of which the first confirms, a slow sync or a paused backup would delay nothing.

## What we built

Commit `aed38aa6` has two backups in each view. Both install the log and get every report. A takeover needs the primary's log or the union of both backups', since
either can lack the latest reports. We ran it only without faults: the simulator's checker, the wire snapshots and the store fixtures of that commit assume one backup.

Six hubs had 1,800 agents and 300 messages a second for 14 s, on 8 cores. The delay was a round trip of 160 ms with jitter between all hubs. Runs alternated, and each cell has both.

| Network | Backups | `latency_ms.p50` | `latency_ms.p99` | CPU seconds of the hubs | The same of the nodes |
|---|---|---|---|---|---|
| Loopback | One | 8.8, 8.7 | 14.2, 14.8 | 11, 10 | 17, 16 |
| | First of two | 8.3, 10.8 | 12.5, 19.0 | 11, 14 | 16, 19 |
| Delayed | One | 200, 203 | 301, 306 | 9, 12 | 15, 19 |
| | First of two | 198, 202 | 299, 317 | 12, 15 | 16, 20 |

The machine's speed varied, but the nodes do the same work in both designs. Relative to them, the hubs used 0.63 with one backup and 0.73 with two.

## Decision

One backup. The second costs a sixth more CPU at the hubs, and the latencies differ by less than two runs do. All hubs shared one disk, which hides
what independent disks could gain in the tail.

The second backup also makes the fault that matters most worse. A takeover must read its log, which can be in another region, and loses the log if
the primary and either backup are away. What it would save is a delay of about a second when a backup pauses.
