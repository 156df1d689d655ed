# How a node follows its group's primary

## Problem

A node had links only to its home hub, so its agents stopped for as long as that hub was away.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What belongs to a serving hub? | Slots per member, as the split of `Identity` had prepared. A failover would then reassign every agent before the first login. | Slots per group. A failover replaces only their links. |
| How does a node get the next view? | Polling the members after a failure, which never starts for a paused hub and an idle node. Links to all five cosigners, which multiply each hub's idle links by six. | One standby link, and more only while it or the primary fails |
| A deposed primary ends every epoch. | Logging in again at once, as after any `Detached`: all agents would sign a login for the wrong hub, and then compete at the right one. | `Detached` defers an idle agent like the loss of its link. |
| Pins on the new link | Confirming eight days of pins first, which grows with their number. Watching them on the standby link too, which doubles the pushes. | One page, and any other pin at its first use |
| Is the stored view a lower bound? | Yes: a group that was restored as a whole could then be below it for ever. | Only views that this process received are, until their own primary has announced a lower one for 10 s. |

## Measurements

The longest time from a send to its outcome, in single lab runs on one 8-core machine (release build without LTO).
The variants have 12 hubs, 150 messages per second and an outage of 10 s.

| Run | At the failover | At the failback |
|---|---|---|
| Killed, 8,000 agents | 0.41 s | 0.23 s |
| Killed, 6,000 agents with a link each | 0.56 s | 0.47 s |
| Killed, 100,000 agents | 0.58 s | 0.66 s |
| Paused, 8,000 agents (two runs) | 1.8 and 2.4 s | 0.52 and 0.18 s |

In `hub-outage.toml` the maximum is 0.65 s, against 67 to 78 s without a failover. An earlier run reached 3.2 s on a saturated
machine. A sender whose messages were in flight then still counted as idle, and waited for its probe timeout of 2 s.

An acting primary admits half of its link limit for another hub's group: 7,098 links with 20,000 descriptors. With 8,000
agents that had a link each, the excess waited for the home hub.
