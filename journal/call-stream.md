# One connection between an application and its node

A lone message needs three HTTP calls (send, poll, acknowledgement) and an event, each on its own connection. With hundreds of
nodes on a machine, the code of hyper and axum is cold at each of them.

## Options

| Option | Result |
|---|---|
| A protocol of its own, in which the node pushes offers and outcomes | Not built. It would need the rules for cursors, leases and lost responses a second time, in the node and in three clients. It would save only the next poll, which can share a packet with the acknowledgement. |
| HTTP/2 or WebSocket | Not built. The first keeps the router and the headers, and Python would need a new dependency for either. |
| The same calls as frames on an upgraded connection | Chosen. It sits below the clients' exactly-once logic, which is unchanged, and any call can use HTTP instead. |

Requests of over 64 KiB stay on HTTP, where the node's budget for bodies applies. Larger responses travel in parts that take turns
with other responses, so that a 16 MiB offer does not delay an acknowledgement. The prototype that was measured had no parts.

## Measurements

Four federations ran at the same time on one 8-core VM, from one optimized build without link-time optimization: 6 hubs, 100
messages of 1 KiB a second, 20 s, three runs. Two used HTTP, and their node CPU differed by under 1%. Changes are against their mean.

| Per message | 36 nodes, 1,800 agents: mostly first contacts | 12 nodes, 12 agents: repeated pairs |
|---|---|---|
| Node CPU over HTTP, ms | 4.86, 4.66, 5.07 | 3.42, 3.26, 3.45 |
| With the stream | -4.5, -4.3, -3.1% | -5.9, -5.7, -7.1% |
| With the stream, and no token check per call | -6.9, -4.7, -5.3% | -8.1, -6.1, -5.4% |
| CPU of the lab, which is the application, with the stream | -15, -11, -14% | -18, -16, -18% |
| Median time until `delivered` over HTTP, ms | 8.55, 7.91, 8.81 | 5.77, 5.55, 15.9 |
| With the stream | 8.05, 7.49, 8.76 | 5.54, 5.33, 14.5 |

The token check stays: without it a revoked token would work until its stream closes, for a gain of 1 to 2%.

The gain is small because a call still wakes the node and passes through the state machine. HTTP itself was a twentieth of the
node's cost.

The Python and TypeScript clients were only compared with their released versions, taking turns on the same unoptimized nodes.
Their own CPU time per lone message, at both ends together, went from 2.38 to 2.32 ms and from 4.16 to 3.10 ms. With 1,000
concurrent sends it went from 85 to 90 µs, and stayed at 113 µs. Both rates were about 5% lower, in two short runs that the nodes
limited.
