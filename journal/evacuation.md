# Agents outlive their home hub

## The problem

With `notice_ttl` 60 s and a killed hub, failover took 2 s and all mail stopped after 45 s. Only the home hub signs notices, and [7.11](bugs/7.11-groups-wait-for-absent-hubs.md) shows why no
other member may. A move through the acting primary already worked without a recovery, but needed every owner to act within five hours, and was refused with standbys.

## When is a hub lost?

| Option | Why not |
|---|---|
| A timer in the node, from the loss of the link | A restart or a takeover resets it. A node that was offline for 5 h would wait past the expiry. It remains as the rule for a node that has no notice to judge by. |
| Only the last notice's time, in the store | A node restored from yesterday's backup, while its hub is restored for ten minutes, would move. That is the main job's fault. |
| The acting primary reports the length of the outage | It needs a new frame and durable state across view changes, and one hub's word would move every node. |
| **The age of the newest notice that the node is served** | Chosen. The group has signed it, no state is needed, and a drained hub that still renews is not lost. |

The newest notice decides, not the oldest: a cosigner that missed one `StoreNotices` would otherwise move a node during a restart. The threshold of half the lifetime leaves at least
`notice_ttl / 3 - max_clock_skew`, or 1 h 55 min, and needs an outage of at least 2 h.

I first assumed that an acting primary attaches with an expired notice. It answers `AwaitingNotice`, so a node that starts after the expiry saw no notice and would have waited 2 h. An agent whose tip once
had a notice now counts as evidence. A restored agent has a new tip, and so does not. A random seed with a drained hub then raised a false `move_required`, presumably for a withheld notice.
So that evidence now also needs the hub to be unreachable, and the last notice whose time the node stored to have expired.

The decision is a row in the store. Without it, a restart between a move's two events left agents without a notice and without evidence.

## The register

| Option | Why not |
|---|---|
| It stays at the old group | The acting primary serves it without notices, but the hub could never be removed. |
| Shrink the set to the active replica, then create a register at the new hub | No change at hubs, but a disk that is lost in between needs `promote`, which ends all tasks. |
| Two registers for a while | Two standbys can take a term at one each. |
| **Seal, then import** | Chosen. One field and one kind of change. The sealed value is final, so any replica can finish the move. |

A node that got standbys again reused its register key. An old register with a higher term at the new hub would then have closed the agents' links, so each founding now draws a new key.

## Addresses

Asking every hub for any unknown name needs no format change, but turns a typo from an error at once into a failed message, and costs one query per hub. Stored federation versions do not help a node
that was created later. So the file keeps `former_names`, about 100 bytes of JSON per removed hub. The same entry on a listed hub is the signal that it was replaced.

A group has no primary once its nodes have left and its acting primary restarts. First contacts to the old address then got `Unreachable` for good, until the node asked the cosigners for the log.

## Measurements

200 random seeds (20 h of virtual time, 1,231 stops, 277 restores) broke no promise.

Six hubs and two nodes ran on 8 cores of a busy machine, with 100 messages a second to skewed recipients. The home hub was killed. Each row is one run.

| Agents | `notice_ttl` | Moved | Messages during the moves: p50, p99, longest | |
|---|---|---|---|---|
| 100,000 | 180 s | 6,279 in 97 s | 1,346 were still undelivered | Before the change below |
| 100,000 | 150 s | 96,329 in 115 s, when the run was cut off | 0.3, 32, 51 s | The notices expired after 51 s of moving |
| 100,000 | 60 s | All in 107 s | 0.3, 63, 82 s | They expired even earlier |
| 20,000, with a standby | 120 s | All in 19 s | 0.18, 0.96, 1.5 s | No notice expired |

In the last three, every message arrived once. The default `notice_ttl` leaves 6,900 s for those 107 s.

The first run failed for a reason that the simulator's 2,500 agents did not show. Once notices are overdue, a node asks for all of them at each check, and the acting primary ran a round for each request, although it
signs no notice. It was saturated from then on, and the moves' logins waited behind those rounds. It now answers from memory, and only with a younger notice. That also took the median delay of mail
before the moves from 156 to 15 ms.

## Not done

- An agent whose creation waits for the lost hub cannot move, since no member holds its log.
- The node does not test its fallback invitation by itself. A permanent link would cost three more connections per node, and make that hub part of every restore.
- No federation with two or three hubs can lose one.
