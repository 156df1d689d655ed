# Switching releases at an agreed time

## Problem

0.3 and 0.4 refuse each other. When seven operators upgraded from 0.2 in turn, 11, 9, 5, 0, 0, 0 and 14 of 14 flows worked. And since every hub restarts, each
group waited for all six members ([34.9](bugs/34.9-upgrade-waits-for-absent-hub.md)): one late hub of 25 would stop six groups. 0.3 cannot be changed.

## Who switches

| Option | Why not |
|---|---|
| 0.4 also speaks wire version 3 | It needs the old session log's protocol beside the new one, for one day's use. |
| A systemd timer or `at` that installs and restarts | It has no equivalent in a container, a reboot after the time needs more care, and the new hub learns nothing from the old. |
| Options of `run`, with the time and the old binary | Each service file changes twice. A time in the past must be an error when it is typed, and normal after a reboot. |
| **`upgrade schedule` writes a file, and `run` supervises the old binary** | Chosen. The checks run when an operator watches. The package may replace the old binary, since it is copied. |

The way back is a snapshot of hard links, which took 50 to 110 ms for 100,000 agents. `backup` would put a full copy into the time without mail. Secrets are not copied:
a second copy would outlive `export-secret` and a replaced secret. The time is parsed by `jiff`, which the MCP library already links, so it adds no crate.

## Not waiting for late hubs

The proof in 34.9 rests on five hubs that cannot tell a restart from a rollback. The supervisor can: it has watched the store's last writer until its exit. So it passes on, in
memory, the groups in which that hub was current. A row or a file would be restored with the store, and would prove nothing.

| What waited for all members | Now |
|---|---|
| The key logs' cold start | Cosigners start current, and the home hub reads three of them. No agent is withheld, and no `cold_start` is raised. |
| The votes | Such a member votes at once. |
| The first view's positions | The log of the last view's primary suffices. A later view of 0.3 would need a majority, which includes one of the voters. |
| A late primary | Its backup's log suffices, if the supervised process had installed it. |

0.3's status does not say whether the running process installed the backup's log. The supervisor infers it from a view above the one that the process knew when it had first
caught up on the votes. That is wrong only if a view had started, but none of the three members that the process read had learned of it during the whole restart. The backup's disk
must also have been rolled back in place by under a second, or its counter would have shown it, and the group must have had no report since, or the primary would have replaced the view.
The simulator cannot run 0.3, so these rules are tested only on real processes and in the table of `views/positions.rs`.

## The first run stopped the largest group

With 25 hubs, two of them late, the node with 100,000 agents stopped gracefully. Its detaches stalled the 0.3 hub for 1.2 s, and after 1.0 s the backup took over for that node, which was still
connected. The new primary and its backup were the two late hubs, so the group's log was on no upgraded one. I had expected failovers only from stopping hubs, against which hubs
waited 5 s for the nodes. A node now gets 0.5 s and is then killed. Small nodes still detach in that time.

With clocks 10 s apart, a hub stopped before its node, and its group went to the two late hubs as well. The hubs' delay is therefore 15 s, which costs every flow 10 s. A late node at
a punctual hub can still cause such a failover. 0.3 has no way to forbid one.

## A late primary replaced its backup

The runs below had late cosigners, but no late primary with a punctual node, and the one test of that case failed in CI ([91.1](bugs/91.1-switch-replaces-late-hubs-backup.md)).

| Option | Result |
|---|---|
| Read the log's tag from the store, and wait for a copy | Needed for any skew. It leaves the time between the last status and the stop. |
| Also wait until a stopped backup is replaced | Not built. It provokes view changes, which can make a second late hub the backup. |
| Suspend the hub, read its store, and resume it if it copies | Not built. It closes that gap, but holds the store in memory twice. |
| **Also suspend each hub for the last 2 s of its delay** | Chosen. Its links stay open, so with similar clocks no view changes. The hub is then killed, and the margin for a node's clock falls from 15 to 13 s. |

My first version killed the hub as soon as its status showed no copy, and lost the copy's end in one of five runs. The status of 0.3 describes writes that stay in memory for up to 1 s, and no harmless
request waits for a sync. A hub now counts as current only if it already was 13 s before the kill and reports no stalled disk, and a copy must have ended 3 s before it.

## Results

`tests/regressions/measure_upgrade.py`, with 25 hubs and 25 nodes on 8 cores of a busy machine, 100,000 idle agents at one hub, and about 100 flows. The late hubs cosign for the large one.
The gap is each flow's longest time without a message, among the operators who switch.

| Hubs' delay | Late operators | Skew | Median gap | Longest gap | Messages | Not run exactly once |
|---|---|---|---|---|---|---|
| 5 s | 2 | 4 s | 8.5 s | 13.6 s | 15,158 | 0 |
| 5 s | 2 | 4 s | 8.2 s | 12.5 s | 14,989 | 0 |
| 5 s | 0 | 4 s | 7.8 s | 11.5 s | 13,367 | 0 |
| 5 s | 2 | 10 s | | One group waited for the late hubs. | | |
| 15 s | 2 | 4 s | 17.8 s | 20.8 s | 18,803 | 0 |
| 15 s | 2 | 10 s | 19.2 s | 24.4 s | 18,075 | 0 |
| 13 s and a suspension of 2 s, with a debug build whose migration took 2.9 s | 2 | 10 s | 21.3 s | 26.5 s | 16,102 | 0 |

Each gap is mostly the hubs' delay and the skew. The large hub's store of 100 MB migrated in 0.6 s.

## Not tested

The service units and the container commands were not run, since the test machines have neither a running systemd nor Docker. Signals, exit codes and restarts were tested on plain processes.
