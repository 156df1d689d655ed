# The wide-area round trips that remained beside the majorities

With near majorities, a message should cross between areas once, and three times if its node must look the recipient up.
`crates/sim/tests/scripted/round_trips.rs` counts the crossings of a path with a round trip of 300 ms.

| Until the handler | 0.3 | Now | Change |
|---|---|---|---|
| First contact between two hubs, or after five idle minutes | 7 | 3 | Warm links |
| The same from a sender with 5 to 16 key events | 11 | 3 | Also the log in the first envelope, which saves 2 by itself |
| The same with more events | 11 | 5 | |
| First contact with a popular agent | 3 | 1 | Its hub lists it ahead of time |
| First reply, or a known recipient on an open link | 1 | 1 | A hub dials back whoever dials it |
| Longest wait for inbound; outbound mail at a failback, ms | 1,060; 740 | 460; 180 | The failback waits for the links |

Send windows and credit cost nothing: a window starts at 32 MiB, and a stream is unlimited until it is refused. `Hello` is not awaited.
A task's `MailboxBarrier` never crossed areas, but cost a local round trip and a commit in the minute after an attach. A transfer now
says that the mailbox is empty. Requests from before the attach still wait for the barrier.

## What each change gained

`crates/sim/examples/areas.rs` runs 40 hubs in three areas in virtual time: 160 nodes, 20,000 agents, 500 messages a second with the distribution of
`hub-outage.toml`, hops of 0.5 to 2 ms and syncs of 0.5 to 2 ms. It models no CPU queue and no TCP window. Each cell is the range of three seeds, in ms.
The rows before the last have the session log of 0.3. The first row already has the reports of a new primary and the dial in return.

| | Handler: mean | p99 | Overhead: p50 | p99 | Longest wait: before | Hub killed | It returns | Paused |
|---|---|---|---|---|---|---|---|---|
| Links on demand | 164–168 | 830–832 | 23–24 | 486–488 | 1,083–1,084 | 536–668 | 1,082–1,339 | 1,534–1,606 |
| Warm links | 157–160 | 478 | 23 | 29 | 480–483 | 536–673 | 480–738 | 1,533–1,608 |
| And popular agents | 138–142 | 477 | 22 | 29 | 481–482 | 540–674 | 480–738 | 1,536–1,589 |
| That without unasked `View` reports | 138–142 | 477–478 | 22 | 29 | 481–483 | **838–1,106** | 481–735 | 1,533–1,583 |
| That with a failback that awaits no link | 138–142 | 477–478 | 22–23 | 29 | 481–482 | 535–673 | **746–1,336** | 1,536–1,584 |
| All, with the quorum log | 135–138 | 474 | 19 | 25 | 476 | 526–663 | 476–724 | 1,525–1,574 |

`overhead_ms` credits each first contact with a round trip, so it hides the gain of popular agents. The mean handler latency shows it.
A pause adds the suspicion timeout of 1 s and one round trip. A failback still adds one round trip to what was on its way to the former primary.

On real processes, `three-areas.toml` passed, and the traffic inside the cut area continued. Two simultaneous comparisons of the first three rows showed
only noise, at overheads of 0.5 to 1.1 s: the machine had ten times as many runnable threads as cores. **No gain is confirmed on real processes yet.**

## Warm links

| Option | Verdict |
|---|---|
| Keep every link in any federation | Rejected as the default. It needs 2,000 sockets per hub at 1,000 hubs, whatever the traffic. `warm_links` allows it. |
| Dial all hubs if there are at most 128 others, and otherwise keep up to 128 idle links | Kept. An idle link costs one keepalive a minute ([sparse-links](sparse-links.md)). |
| TCP Fast Open, TLS early data, QUIC | Not built. The first needs a setting at each host, the second permits replays, and the third replaces the transport. |

A first measurement showed no cold link at all. A starting hub had compared its bulletins with every other hub, and those links outlasted the
run. The measurement now idles for six minutes first.

Warm links alone did not help a failback: the home hub took over within milliseconds, while its own dials and its peers' took 1.5 s.
The acting primary serves well, so the failback now waits for them, for up to 2 s after the start.

The ranking of transit hubs ignored distance, so a tunnel between two neighbors could lead through another continent. It now prefers near ones.

## Lookups at the sender's hub

A throwaway model of the traffic gave the share of all messages that wait for another hub's answer. Only the fourth design was built.

| Design | 40 hubs, 30 s | 10 minutes | 1,000 hubs | Cost |
|---|---|---|---|---|
| None | 56% | 29% | 45% in 60 s; 39% in 120 s | |
| Each hub caches its own answers for 10 minutes | 44% | 21% | 37% in 60 s | A node can time whom the other nodes of its hub have contacted. Nothing withdraws an entry. |
| A home hub pushes an agent to all hubs once three have asked | 36% | 21% | | A packet per hub and entry |
| **The same, but after its next answer on each link** | **36%** | **21%** | 33% in 120 s | 0.44 entries per message in the first 30 s, and 0.08 over 10 minutes |
| Every hub knows the 4,096 busiest agents in advance | 19% | 12% | 22% in 60 s | An oracle, for comparison |
| Every hub holds all logs and notices | 0% | 0% | 0% | About 2.5 GB per hub with 5,000,000 agents, and every renewal |

We expected the push to beat the piggyback clearly, but a hub that misses an entry asks, and so gets all the others. With uniform recipients the list saves nothing, and
wastes at most 8,192 entries of about 1 KB per hub and 10 minutes. Hubs get equal shares, which gives a very large hub too few.

The withdrawal travels on the link that carried the entry, so an entry is as recent as an answer in transit. It is weaker only while that link is
silent and not yet stalled, and the broadcast covers that case as it does for a pin. The simulator checks each withdrawal, and lists an agent after one query so that random runs use the list.

**Overlapping the lookup with the sender's confirmation** was not built. The confirmed version must cover the recipient's sequence number, which the
lookup supplies. Otherwise a backup from between the two lacks a transmission and still looks current. It would save about 8 ms of at least 120.

## What stays

- **TCP's initial window.** About 2% of `hub-outage.toml`'s payloads exceed ten segments of 1,460 bytes, so on such a network they may set the p99. It is
  unmeasured: the lab's proxy ends TCP on loopback, the test machine's kernel has no `netem`, and machines with large frames hide it.
  [Configuration](../docs/configuration.md#operating-system) names the kernel's settings.
- **The cost of a lookup.** A popular agent saves two of a first contact's ten frames, and the standby watch list no longer forces a sync. Neither gain rose above the noise.
  By reading the code, the 0.6 syncs per message are the first transmission's own commit, and most verifications are the four signatures of a certificate that is new to the node.
  Without `Watched`, the standby link would need an acknowledgement instead, and a longer delay there would let a dishonest hub hide a rotation for longer.
- **Hop acknowledgements** already share their packets with reports and receipts.
