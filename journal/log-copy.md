# Copying a large session log

A view change waits while its proposer and its backup copy the entries in which their logs differ. Two faults of that copy showed only at scale
and over time.

## One page per round trip

In the first rehearsal with 100 hubs, the failback of the hub with 100,000 agents took 18.8 s from its proposal, and the group's mail waited.
"Only differences" was true of entries but not of lists. A few hundred busy agents make all 256 buckets differ, so every summary was listed:
about 24 pages, each followed by a read of its differences, and each a round trip of 230 ms.

| Option | Result |
|---|---|
| Pipeline the requests, lists first, in a window that doubles each round trip | Built |
| Send all requests at once | Not built. 4 MB of lists would hold back heartbeats for 8 s on a link of 4 Mbit/s. The window halves when a reply is late. |
| A second level of buckets | Not built. It needs a further round trip and 0.9 MB of fingerprints. |

We restored that hub on 12 machines with two cores, 230 and 300 ms from all its cosigners, under 535 messages a second. One run each, without
link-time optimization:

| | One page at a time | Pipelined |
|---|---|---|
| From the hub's start to its proposal; its catch-up takes 8.7 s | 22.9 s | 8.7 s |
| The view change | 16.9 s | 3.8 s |
| `latency_ms.p99` of the run | 24,200 | 8,710 |

Each copy still starts with a window of one, and a view change can have two copies in sequence. Keeping the window of the prefetch would save
about four round trips; we did not try it, since a group with region hints has a near backup. There the view change took 1.0 s.

## Claims that never expired

In the soak, the hubs' disks grew by 35 MiB every ten minutes, although messages expire after 30 s. At minute 48, claims were 21.4 of one
hub's 26.6 MB of rows. A hub keeps a new row for at least ten minutes, in case its clock is ahead. A copy deleted an agent's rows and wrote
the source's, so each view change made all claims new again. Only the limit of 32,768 claims per agent ended the growth.

| Option | Result |
|---|---|
| Skip the claims that have expired on the receiver's clock. | A clock that is ahead would raise the horizon, and fail unclaimed mail after a restore. |
| Send each row's remaining retention. | It changes frames, and trusts the source's run time. |
| Keep the receiver's rows, and add only the missing claims. | Not enough: two hubs would pass a claim back and forth, each after the other has dropped it. |
| The same, and skip the claims that the receiver's own horizon covers | Built. It also writes far less during a view change. |

An entry with anything that the source lacks is still replaced whole. In `frequent_view_changes_do_not_keep_expired_claims`, the hubs' stores
had grown from 48.5 to 81.2 kB between minutes 24 and 48 before the change.
