# Telling a slow link from a dead one

## Problem

With 8 MiB on a link of 500 kbit/s, the sender's keepalives waited behind its data, and the passive receiver only answered keepalives. So the busy
link closed as idle. A passive end trusted TCP's acknowledgements, so a proxy that discarded bytes kept a dead link open. Neither the simulator
nor the lab had a bandwidth limit; both do now. [Tunnels](tunnels.md) also need to know of a break within a second.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Time out a ping | It waits behind the kernel's buffers: 128 KiB are 2 s at 500 kbit/s. |
| `TCP_INFO`, `TCP_USER_TIMEOUT` | Ends at the first proxy or transit hub. |
| Only acknowledgements count as progress | They wait behind a slow download too. |
| Any byte counts, at the dialer | Misses a path that works only towards the dialer, while the acceptor keeps sending. |
| Any byte counts, at both ends, and the acceptor reports its stall | Has none of these faults. It costs 3 bytes per write, and one packet when an exchange ends with a request. |

A passive acceptor asks for no acknowledgement, so a transfer between hubs and its answer still take two packets.
Five links at 500 kbit/s now carry 8 MiB each in 136 s, without a reconnection. Control frames still wait behind what the kernel
and the path have buffered, and some rounds timed out in that run.

## Other faults of dials and logs

| Fault | Why no test saw it | Now |
|---|---|---|
| A dead IPv6 address used up the whole connect timeout. | All tests dialed IPv4 literals. | hyper's connector, which also has `CONNECT` for `HTTPS_PROXY` |
| An unread stderr blocked the machine's thread. | Tests logged to files. | A bounded queue and a writer thread |

## The cost of X25519MLKEM768

The example `link_benchmark` opens 8,000 links from one client thread. Three alternating runs:

| Key exchange | Elapsed | CPU of both ends |
|---|---|---|
| X25519 | 2.4 to 3.3 s | 5.6 to 7.3 s |
| X25519MLKEM768 | 4.6 to 4.8 s | 8.9 to 9.3 s |

That is about 0.25 ms more per handshake. We keep it, because links carry invitations and tickets, which do not expire. A first comparison showed
the hybrid as faster: it had only removed the first of rustls's default groups, and the second is P-384.
