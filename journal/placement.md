# Placing a group's majority near its hub

Each message waits for a majority of the sender's group and of the recipient's. Release 0.3 spread every group over the
regions, so on three continents both majorities were an ocean away, while the machines were idle.

## What the `area` hint gains by itself

The lab at `726f0710`, before the quorum log: 18 hubs in three areas with round trips of 80, 230 and 300 ms, 900 agents, 60 Zipf
messages a second. One area is then cut off for 10 s. Each seed ran both placements at once (`area_hints`), with the test profile,
at a load average of 80 on 32 cores, which inflates the small figures. All six runs passed and delivered everything.

| Milliseconds, three seeds | Spread | Five local, one remote |
|---|---|---|
| `overhead_ms`, p50 | 345, 362, 309 | 52, 64, 75 |
| `overhead_ms`, p99 | 533, 549, 566 | 109, 129, 142 |
| Within one area, to `delivered`, p50 | 229, 258, 261 | 66, 79, 92 |
| Longest wait inside the area while it is cut off | 10,200, 9,910, 9,940 | 213, 208, 358 |

## What it costs

`crates/sim/tests/scripted/placement.rs` runs both placements under both faults. "Its agent" has its hub in the affected area and its node elsewhere.
The row on resolving, and the exact counts of cosigners, are from an exploratory run of the same script.

| | Cut off, spread | Cut off, local | Down, spread | Down, local |
|---|---|---|---|---|
| Mail and emergency rotations inside the area | stop | continue | | |
| Mail among the other areas | continues | continues | continues | continues |
| Its agent sends | yes | no | yes | no |
| Cosigners that store its agent's revocation | 3 | 1 | 3 | 1 |
| A peer that had pinned it learns of that | yes | yes | yes | yes |
| Resolving it after that | `withheld` | error | `withheld` | error |
| The area's return | no alert | no alert | no alert | cold start |

No message failed in any of them. I expected the peer to learn nothing with local groups, and wrote the test so. But the node also sends an
emergency rotation to the cosigners, and the remote one broadcasts it. With that member down too, the revocation waits for the area.
So the remote seat is worth more than a sixth local one. I had also missed that from outside, an area that is cut off costs as much as one that is down.

## Options

| Local members | Result |
|---|---|
| 2, as in 0.3 | Outlives an area, and every confirmation crosses an ocean. It remains the choice without the hint. |
| 4 | The majority is local only while all four are fast. |
| 5 | Chosen. Any one local member may be slow or away. |
| 6 | No member is left to spread a revocation. Not built. |

Five local members in two regions would put three in one, whose loss then stops the group. Release 0.3 tolerates that, so the limit of two
per region and failure domain outranks the area, and such an area gets four. The limit is waived where one region or domain holds the whole area.
Otherwise three data centers on three continents, or a lab on one host, could never have local groups.

With an area, load ranks directly after that limit. An even spread over regions, as without the hint, would put the three hubs of a small
region into hundreds of groups. For the same reason a hub with ten local seats gets no group's optional fifth one. Local and remote seats are counted apart: with one
count, the areas that are assigned last would look idle, and take the others' remote seats on top of their own. These three were reasoned, not measured.

## Changing a running federation

Computing a fresh assignment and moving towards it would replace members that are as good as their successors, and an intermediate version could have three
members in one site. Instead each version makes, per group, the one replacement that improves it most. No version is worse than the one before by a rule of higher priority, and a second run plans nothing.
Like the first assignment this is greedy, so it can miss a placement that needs two simultaneous replacements.

Random federations with areas of 50, 30 and 20% of the hubs, four uneven regions each, and three seeds. Times are the command's CPU seconds.

| | 40 hubs, 25 operators | 1,000 hubs, 300 operators |
|---|---|---|
| Assignment without areas, 0.3; now (the same groups) | 0.01; 0.01 | 0.34 to 0.49; 0.15 to 0.17 |
| With areas | 0.01 | 0.14 to 0.19 |
| Reassignment of 0.3's groups | 0.02, in 3 or 4 versions | 0.69 to 0.94, in 3 versions |
| Groups with five local members | all | all |
| Seats per hub, without areas; with; after a reassignment | 4 to 6; 3 to 9; 2 to 10 | 4 to 6; 3 to 7; 3 to 7 |
| Of those, remote seats | at most 2 | at most 2 |

So small federations lose some balance: five local members need three regions, and the hubs of an area's smallest ones take more seats.
The former groups also pushed the file of 1,000 hubs to [the limit of its frame](bugs/49.1-large-federation-file.md).

## The signed encoding

A third field in each location would have changed the signed bytes of every file with a region. Areas are a second optional suffix
instead, as locations were the first. The wire and the store use the plain three fields, so stored versions have a migration.
A file that 0.3 signed is in the tests, and pins both its signature and its choice of cosigners.
