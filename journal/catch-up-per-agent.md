# Catch-up per agent, and the order of a restored hub's work

This continues [restore-path.md](restore-path.md). The restore took 2.8 to 3.8 s against a goal of 1.5 s, and 10 to 11 s for
100,000 rotated agents even without background traffic.

## The timeline

A temporary log line printed the hub's counters after its steps, with each component's CPU time and the main thread's
`schedstat`. All runs here use the restore scenario shortened to 29 s, or 46 s for 100,000 rotations, without key histories and
without link-time optimization, on 8 virtual cores.

| Before any change: ms after the process start | 8,000 agents, shared links | 8,000 links | 100,000 agents, no background |
|---|---|---|---|
| The store is open | 37 | 50 | 51 |
| The hub is current | 686 | 1,026 | 4,377 |
| It has the broadcast, and delivers the first envelope (next sample) | 1,203 | 1,858 | 9,724 |
| `recovery_ms.p99` | 1,820 | 2,530 | 11,900 |
| Steps of the hub until then | about 45 | about 85 | about 210 |

We had blamed the catch-up and the handshakes. Neither was the largest item:

1. The hub waited longer for the **broadcast** than for its catch-up. The first neighbor claimed every missing bulletin and sent
   256 KiB per round trip, and a round trip took one or two steps.
2. A step took 30 to 50 ms, and a message passes through the hub about eight times.
3. About 650 messages were waiting, but all 8,300 lost events and 500 idle agents' handshakes went first.

## Options for the catch-up

| Option | Work before the waiting messages, with 100,000 agents and 2,500 of them needed | Decision |
|---|---|---|
| Merge faster, on more threads | All 100,000 events: 0.45 s of verification on 8 idle cores | Not enough beside the traffic |
| Become current per bucket | 2,500 uniform agents touch 46% of the 4,096 buckets | Not built |
| Store events unverified, and verify on use | Every entry is still transferred and stored, and every reader must handle unverified state | Not built |
| Read each needed agent from a quorum | 2,500 events | Kept |

The quorum argument never needed the whole state: it holds for one agent at a time. The group's counters come with the
summaries, so the start number's round runs beside the first reads. This changes the protocol's rule that a hub attaches no agent
until it is current. [The rules](../docs/protocol/groups.md#agent-reads) have one awkward case: the cosigners can all restart
after the first reads, so that the pulls end in a cold start. The hub then discards what it had decided.

## What each change gains

Each row adds one change to the row above. One run each, 8,000 links, on one machine within ten minutes.

| Version | `recovery_ms.p99` | `notice_recovery_ms.max` | Current after, ms |
|---|---|---|---|
| Before | 2,530 | 1,910 | 992 |
| Agent reads | 2,870 | 2,020 | 1,548 |
| Bulletins from all neighbors at once, 1 MiB per reply | 1,690 | 1,800 | 807 |
| Rounds and reads overtake the pulls, which pause 0.5 ms per needed agent | 1,520 | 1,960 | 4,187 |
| Idle agents log in only when the hub grants it | 1,160 | 1,390 | 2,271 |

Agent reads gained nothing alone, because the broadcast still held back every envelope. The four together took 100,000 agents
without background traffic from 11.9 s to 3.2 s, and the later changes to 1.8 and 2.0 s.

The machines then became slower, and **the same binary took 4,520 ms instead of 1,160**. The original took 2,250 and 5,040 ms. So
single runs cannot separate the later changes, and we judged them by counts:

| Change | Evidence |
|---|---|
| Only the first of five equal replies to a read is merged, and cosignatures go first | With 7,000 needed agents the start number took 1.7 to 2 s. Later runs took 0.5 to 0.85 s, with fewer agents. Not measured alone. |
| A sender looks up its recipient while it attaches | It removes a serial round trip. Not measured alone. |
| Resend timeouts start at 8 s after an outage | Applied per node instead of per stream: 18,200 instead of 21,900 envelopes at the large hub after 8 s. The p99 did not change: 7.4 against 7.2 and 7.6 s. |
| Receipts older than 1.2 s are not repeated after a hub restart | 1,900 links and 3,260 envelopes after 4 s became 1,100 and 2,240. The 10 s delay of their acknowledgements had caused this. |
| Pulls cache a bucket's entries and summaries, and no rehash empties the cache meanwhile | Reading entries again was a fifth of the merge, and a 0.7 s stall at its end. |
| The lab sends its 700 notice queries at once | This changes the measurement: it had included the lab's own signature checks. |

## What failed

- **A second pacing mechanism.** Idle logins first had turns of their own (838acef). The grants for routine rotations do the same
  job, and replaced them.
- **All of the hub's links on the thread pool**: 1,030 against 1,150 ms for shared links, 17.0 against 16.1 s for the large hub.
- **Blaming `parallel::map`.** The main thread was blocked for 4% of the time.
- **Dropping the eightfold step budget altogether.** It had made the pulls delay every hop, but the reads need it: a starved
  hub merged only 200 needed agents per step. It now applies to everything but the pulls. Two runs showed no gain from that.
- **A bug of ours.** Skipping known updates also skipped the request for the rest of a full reply. Some agents then waited for the
  pulls, which showed as two runs whose last notice came just after the hub was current.

With link-time optimization, the full benchmarks then gave 1.3 and 2.5 s for 8,000 links, 1.1 and 1.9 s for shared links, 5.7 and
7.4 s for the large hub, and 1.3 s for it without the background traffic. Only one of those runs with traffic met its goal.

## What it costs

The hub is current for all agents later: 2.3 to 6.5 s instead of 0.8 to 1.5 s beside the background traffic, and 4.0 instead of
2.9 s for 100,000 events on an idle machine, where it now also checks record proofs. `/readyz` and the idle agents wait for that.
All 8,000 links were back after 5.2 s instead of 6.6 s on the fast machine, and after more than 8 s on the slow one. A node that
crashes before its agents are back is `unconfirmed`.

## What is left

The background traffic takes six to seven of the eight cores. The hub's main thread is then runnable nearly all the time, and runs
for 17 to 35% of it. Nearly every waiting message is a first contact, and the nodes spent about 4 ms per message.

Giving the restored hub a nice value of -10 now helps, unlike before: 1.57 s against 2.05 s for 8,000 links, and 4.8 s against
7.4 s for the large hub. The hub does not raise its own priority. That needs privileges, and would only help where 700 processes
share a machine, so no published figure uses it.

Handshake resumption and a login without a signature per agent were not built. With the idle agents out of the way, only about
700 handshakes and logins precede the last waiting message.
