# Catch-up: a digest per bucket

## The problem

After every start a hub must merge the state of three cosigners before it signs. It cannot know how much it lost:
usually nothing, after a restore anything up to all of it. A cursor into a peer's log is ruled out, because that
peer's own restore reuses positions. So the two sides must find their difference from content alone.

## Options

| Design | Method | Commit |
|---|---|---|
| Full transfer | Each peer sends every tip and record. The hub then reads the events that it lacks. | ed24113 |
| Range-based set reconciliation | Compare the root, then split each differing range into 16, until it has about 25 agents. | e0d9a32 |
| A digest per bucket | Compare the root, then all 4,096 bucket digests in one reply. | kept |

The last two end alike: the hub lists its agents in the differing buckets, and gets the entries that differ. The range
variant splits by identifier prefix, which is an even split because identifiers are digests.

## Measurements

`scenarios/benchmarks/catch-up.toml` restores a hub with 100,000 agents, in a federation of six real processes on one
8-core virtual machine. Each cell has two runs, made alternately. The time is the hub's own `hub is current` log entry.
Bytes are its group frames in both directions until then, from a temporary counter.

| Changed logs | | Full transfer | Ranges | Buckets |
|---|---|---|---|---|
| 0 | loopback, ms | 914, 928 | 13, 11 | 11, 8 |
| | 300 ms round trip, ms | 9,118, 8,949 | 1,225, 1,221 | 1,218, 1,222 |
| | bytes | 86 MB | 1.3 kB | 1.3 kB |
| 300 | loopback, ms | 923, 954 | 81, 88 | 87, 83 |
| | 300 ms round trip, ms | 10,800, 9,896 | 2,206, 2,200 | 1,590, 1,592 |
| | bytes | 86 MB | 0.86 MB | 0.95 MB |
| 100,000 | loopback, ms | 3,843, 3,727 | 2,922, 2,888 | 2,731, 2,900 |
| | 300 ms round trip, ms | 11,209, 11,315 | 5,728, 5,932 | 5,138, 5,196 |
| | bytes | 149 MB | 63 MB | 63 MB |

## Decision

Buckets. Ranges cost exactly two more round trips whenever anything differs, and saved 9% of the bytes at 300 logs. That
saving is small because 300 uniform identifiers touch all 16 top ranges and about 70% of the 256 below them, so most
bucket digests are sent anyway. Ranges would save most with a handful of changed logs, and even then at most the 86 kB of
one peer's digests.

The full transfer is the simplest, and is tolerable on loopback. But every ordinary restart pays for it, once for each of
the hub's six groups. Its 300 ms figures are partly our own doing: it kept the window of 4,096 agents per peer and round
trip, which suits a difference that five peers share. A larger window would help, and leave the 86 MB.

## What is left

With 100,000 changed logs the hub needs 2.8 s, where verifying on 8 cores needs 0.6 s. One thread merges and stores the
entries. The bucket count is fixed, so a hub far above 100,000 agents would list more unchanged agents per changed one.

The agents that someone waits for no longer wait for this: see [catch-up-per-agent.md](catch-up-per-agent.md).
