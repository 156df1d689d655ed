# Rounds: how many, and how large

## The problem

Every attach, rotation and notice needs a round. With new tips a round costs its group 50 frames and 6 syncs, whether it
has one entry or 256. Waiting for a batch saves that cost and adds latency. And a round takes two round trips, so between
continents it is open for 600 ms.

## Measurements

Six hubs on one 8-core virtual machine; 4,000 agents of one hub rotate over 10 s, one call each. Each cell lists its runs.
The variants differ only in constants of `crates/hub/src/witness/home/rounds.rs`.

| Policy | Loopback: p50 ms | p99 ms | CPU s of the six hubs | 300 ms round trip: p99 ms |
|---|---|---|---|---|
| No batching: one entry per round, 128 open | 6.3, 8.1 | 18, 22 | 29, 29 | 9,350, 10,300 |
| One round at a time, with whatever has queued up | 5.2, 7.1 | 13, 16 | 25, 26 | 7,580, 5,260 |
| Overlapping rounds that always start at once | 5.0, 6.3 | 13, 20 | 25, 28 | 665, 664 |
| At once if fewer than two are open, else 10 ms apart | 6.1, 9.7 | 19, 26 | 28, 28 | 654, 665 |
| Always 10 ms apart | 12.6, 12.0 | 24, 22 | 13, 12 | 660, 661 |
| **10 ms apart, but at once if none is open and the last had one entry** | 11.8, 11.4 | 22, 21 | 12, 10 | 653 |

## What we got wrong

The fourth row was the first design. It assumed that rounds batch by themselves under load, as group commits do. They do,
but only once the cores are full: a loopback round ends before the next rotation arrives, so it cost as much as no batching
at all, 2.8 cores for 400 rotations a second. On a shared machine those cores come out of the messages.

One round at a time is the usual group commit, and is the fastest on loopback. Between continents it falls behind by
seconds. Part of that is the load: each of its four nodes keeps four calls open, and a call waits for its slowest agent.

## Decision

Spacing halves the CPU time and costs 5 ms. The exception keeps a caller that rotates one agent again and again from being
limited to 100 events a second. After an idle period the spacing has already passed, so a lone emergency rotation does not
wait either.

A round holds at most 256 entries, so that an index fits a byte and a proof eight digests. That size was not varied.
