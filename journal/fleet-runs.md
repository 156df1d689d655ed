# What runs on separate machines found

docs/performance.md has the final figures. These are the runs before them.

## In the product

**A handshake with a dead hub.** `hub-restore.toml` on 40 machines had `recovery_ms` p50 = 4.0 s and p99 = 15.8 s. (That
run also began late on seven hosts.) We expected resend timers, or the 8,000 handshakes. But every slow message involved
one of hubs 10 to 13, and all finished from 65.3 s on: 20 s, the handshake timeout, after the kill. These four are near
hub 0, so they redialed within milliseconds, while the dying process was still closing 8,000 sockets. The machine's
interface had dropped packets. We infer that its kernel accepted the connections and that the resets were lost. A TLS
client sends nothing while it waits, so nothing drew another reset. Dialed sockets now use TCP keepalive probes during the
handshake, and the next run had p99 = 4.75 s. Aborting the dial at the hub's start announcement would not have helped
nodes, which get none. Loopback loses no packet and the simulator has no handshake, so only that scenario on separate
machines covers this, and one run is weak evidence for a race.

**Node memory in the soak.** With the first store, 16 nodes levelled off at 208 MiB. After the new store and the new
sealing they had reached 284 MiB at minute 23 and were still growing. The recipient's key caches only evicted when full,
although senders replace their keys at every rotation. We made them evict by age and expected a plateau. That guess was
wrong: the next run had 296 MiB at the same minute, and grew by about 1 MiB a minute at its end. The eviction stays, since
those keys are useless. The remaining suspects are the block, certificate and peer caches, which are bounded but not full
after 32 minutes, and allocator fragmentation. We have not separated them.

## In the lab

- The first run with outside faults reported 49 violations, all the lab's own. The prober asked a hub for agents that
  another host had not created yet (2, P1). A replaced host dated its lost sends to its return, so their keys looked
  revoked (47, P2).
- Sharded and central checks of one run gave `notice_recovery_ms.max` = 7,060 and 1,030. The checker took an agent's first
  lookup in file order. A test now requires equal reports.
- Every host waited for the whole `drain_timeout`, so the next run's start time had passed, and 40 labs silently took
  themselves for replacements. Host 0 now says when all have drained, and a resuming lab says so.
- The soak reported `revocation_ms.max` = 1,020 s. A restored node had lost a pin, and was charged the time until that
  agent's next rotation. Without such cases the maximum is 6.1 s.

## Machines that were too small

- `uneven.toml` first ran with `--node-placement next-host`, which put 60 nodes with 60,000 agents, renewing their
  notices every 10 s, on one machine with 2 cores. With about 60 runnable threads there, it **failed**: 28 expiries were
  observed later than the bound allows, and 568 messages ended as `outcome_unknown`, we think because consumers missed
  their 5 s leases. Nothing was processed twice. The same file passes with `spread`.
- Two rehearsals of the design target put 25 hubs on each of these machines. All went well until the rotations began,
  since each hub handles every rotation. The restored hub with 100,000 agents then attached about 800 a second, which
  looked like a quadratic step. In a third, its profile was flat: its thread got 2 s of CPU in 15 s. We stopped all three
  before their check.

## The design target

Because of those rehearsals we chose 500 machines with 3 cores over 1,000 with one, and had machine time for one run.
We had feared the largest hub's restore and the burst. Both went well: 5,000,000 agents were created in 10 s, and
deliveries followed the offered 100,000 a second.

What failed was unplanned. Three machines lost their tunnels to dozens of others for minutes, and 1,207 messages between
their hubs and others expired. Rotations still reached every measured node within 1.1 s, since the broadcast has many
paths. An envelope has one. Relaying through a third hub would have saved these messages, but a hub takes an envelope
only from its sender's home hub, which spares it a signature check per envelope. We did not build that. With the default
`message_ttl` of a day instead of two minutes, they would have waited for the links.

The same machines delayed the sharded check by over a minute, because every host fetches from every other.
