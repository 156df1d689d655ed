# Tunnels around a broken path

## Problem

In `scenarios/broken-paths.toml`, three pairs of running hubs cannot reach each other, and 23% of the messages across them expired.
The simulator and the lab missed it because their partitions healed before they asked for progress. Random runs now break direct
paths alone, and keep one broken through the final checks. `small/broken-paths.toml` never heals.

## Options

Only the last row of each table was built. The others were rejected on paper.

| What the third hub forwards | Assessment |
|---|---|
| Envelopes | Rounds, lookups, views and logins would each need a forwarded and signed form. |
| An inner TLS stream, in frames of an existing link | No handshake with the transit hub, but flow control per stream, double encryption, and every byte passes its state machine. |
| The bytes of a new TCP connection, after one request under TLS | Six round trips to open. The link's code is unchanged, and the transit hub only copies. |

| When to use it | Assessment |
|---|---|
| After the link's timeout of 20 s, one transit hub after another | Misses the target of 5 s, and each dead transit hub adds a timeout. |
| Keep a standby tunnel per peer | An idle hub's connections double. |
| Race attempts from a [stall](link-liveness.md) on; the first to open wins | A false stall costs handshakes, and no reconnection. An idle hub does nothing. |

The race is in the state machines (`Dialer`), and not in the link tasks, so the simulator runs it.

A ticket is a signature for one member, so no member can replay it at another, and none stores anything. Expiring tickets were
rejected: they would run out during a long outage of the home hub, and the group replicates revocations anyway.

## Results

One run each, on 8 cores without link-time optimization. Every message was delivered. The variants last 35 s, with faults of 15 s.

| `broken-paths.toml` | `across` p99 | `across` maximum | Background maximum |
|---|---|---|---|
| Unchanged | 156 ms | 1.0 s | 1.0 s |
| 100 ms added to the round trips of hubs 8 to 15 | 1.2 s | 1.6 s | 1.5 s |
| Hubs 0 to 7 cut from 8 and 9, so that half of the transit hubs fail | 0.8 s | 1.6 s | 3.7 s |
| The nodes of hubs 0 and 8 also cut from their hubs, for 8 s | 0.6 s | 0.9 s | 0.8 s |

A hub that is down causes at most 12 tunnel requests per client in the first minute, and at most 4 in the second.

## What went wrong

- The delay between attempts first doubled from its floor, which is 0.9 s without a measured round trip. A restarted node with one working
  transit hub of five took 14.6 s for its first message. Doubling from 250 ms, with the floor applied afterwards, gives 11.1 s.
- The node closed its old link after adopting the new one. That reset the route, so it never returned to the direct path.
- Charging tickets to the read budget locked out a node under a small budget. A hub now answers once per link and federation version.
- Members first charged a guest to the invitation id in its ticket. The home hub chooses that id, so it could multiply its limits, or
  use up those of the member's own nodes. Guests now share 16 accounts per group.

## Left open

A node that only receives notices a broken path at its next keepalive, after up to 5.6 s.
