# What 2,000 nearly idle links cost a hub

From 40 to 1,000 hubs at the same load per hub, CPU per message may grow by half. We suspected the broadcast and the
size of the federation file. `scripts/scale/measure.py` showed something else: CPU per message had doubled at 200 hubs,
while an idle hub cost the same. Only the number of open links had grown, from 39 to 131 per direction.

A hub at the design load sends 21 messages a second to 1,000 peers, so each link carries one every 48 s. Meanwhile both
ends sent a keepalive every 5 s. An idle hub with 40 sockets used 1.15 ms of CPU per second, which puts one keepalive,
sent or received, at up to 70 µs. The profile was flat, and led by the scheduler: the cost is the wake-up.

| Option | Verdict |
|---|---|
| Close idle links sooner | Not built. Nearly every message would pay for a handshake and two more round trips. |
| Route envelopes over the broadcast overlay | Not built. Up to five hops, and a hub takes an envelope only from its sender's home hub. |
| Send keepalives only shortly after data | Not built. It needs about 6 packets per isolated message instead of 10. |
| Leave failure detection on such links to TCP (`1e4423f`) | Kept. `TCP_USER_TIMEOUT` gives the same 20 s for unacknowledged data, at no cost while idle. |

The price: TCP does not notice a paused process. The links where that matters, to nodes, group members and broadcast
neighbors, keep their keepalives. After a power loss, the hub's start announcement closes the stale links.

A second cost appeared above 160 sockets, where links moved to a thread pool, and each frame woke two threads. A hub now
keeps links that open one by one on its own thread, and uses the pool for bursts of handshakes (`41c6bac`).

Hub CPU per message in µs, at 2 messages per hub and second on one machine with 32 cores, one run each:

| Hubs | Keepalives everywhere | Passive links | Passive links, no pool |
|---|---|---|---|
| 40 | 2,090 | | 1,831 |
| 200 | 4,124 | | 1,866 |
| 1,000 | no result: the machine was 84% busy and the sampling fell behind | 2,381 | 2,066 |

The first column also has the earlier store. On a noisier 8-core machine at 200 hubs, the three gave 4,884, 2,743 and
2,760 µs. So the second change seemed worthless at first; at that size most links were not in the pool anyway.

The federation file was no problem: it has 346 KB at 1,000 hubs, and an idle hub grows from 2.4 to 3.6 MiB.
