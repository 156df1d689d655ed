# Replicas on separate machines

## The question

Does a standby lose nothing if the active replica's machine loses power, or is destroyed? On one machine a kill leaves the page cache intact and closes the sockets at once.
A real loss drops unsynced writes, and leaves the connections silent. Six machines are the fewest with a full group, and with applications that outlive both replicas of their nodes.

## Method

`fleet/replica-machine-loss.toml` at `8bbdda5e`, once, on six virtual machines with 4 cores, whose hosts took a fifth or more of the CPU time in the later runs. It has 12,000 agents, 2,000 messages and 50 tasks a second for five minutes.
Each lost machine had the active replicas of half of all agents, and a cosigner of every group.

## Result

**Nothing failed.** All 599,077 messages were delivered, all 14,210 tasks completed, no agent recovered, and the checker found no violation. The only alerts were takeovers.

| Second | Fault | Longest wait, s. Required: 3 |
|---|---|---|
| | None | 0.2 to 0.9 |
| 41 | Power loss | 1.5 |
| 91 | The machine that took over is destroyed, and replaced by an empty one 43 s later. | 2.9 |
| 236 | Power loss of the other nodes' active machine | 2.5 |
| 291 | Power loss of its successor | **3.3** |

A kill on one machine waits 0.2 to 0.7 s, and a pause 1.2 to 1.6 s. We did not trace the rest. A failure detection, the hub's probe, the client's switch and the new process's logins follow each other, and the group loses a member meanwhile.

## What a standby adds

These machines could not answer that. At 833 messages a second, three alternating pairs had a handler p50 of 86, 103 and 70 ms without a standby, and 114, 137 and 108 ms with one.
The second of each pair also had its application on another machine than the node. A node's sync took 3 to 7 ms, and the limit is about 11 ms.
We first suspected a regression, but `15b4d6bd` had 145 ms there, and `8bbdda5e` 101 ms right after it. So the required 3 ms are **not shown** on separate machines.
