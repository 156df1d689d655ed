# Why a single witness cannot keep P1

P1 says that a hub never signs a notice for a tip shorter than one that it already signed, even after a restore.
In KERI's usual deployment, and in the simplest design for Zoweave, an agent's home hub is its only witness.

## The problem

Take two histories of one hub.

- A: the hub is backed up at noon, nothing happens, and at one o'clock it restarts.
- B: the hub is backed up at noon. An agent's key is stolen, the agent rotates, the hub signs the new tip, and the agent
  goes offline. At one o'clock the hub is restored from the backup.

At one o'clock both processes have the same disk, the same key and the same clock, so they behave alike. In A the hub
must sign the noon tip, or offline agents could never receive mail after a restart. So it signs that tip in B too, and
the stolen key is valid for six more hours. No local rule escapes this: the missing fact is not on the machine.

## Options

These were compared by argument, and only the last was built.

| Option | Why not |
|---|---|
| A marker file, a clean-shutdown flag, a timestamp | They are in the backup too. |
| A `restore` command that tells the hub | A volume snapshot or `cp -r` bypasses it. And the hub then knows only that something may be missing. |
| A hardware monotonic counter | It detects the rollback but cannot undo it, and it is lost with the machine, which is when people restore. |
| After every start, withhold each notice until the agent logs in | Every restart makes all offline agents unreachable, and a thief with the old key may log in first. Kept only as the last resort after a cold start. |
| Wait `notice_ttl` after every start | Six hours of outage per restart, and afterwards the hub still lacks the event. |
| Gossip events to other hubs, and ask them after a start | The hub may have signed before any peer had the event, and it cannot know which peers it must hear from. |
| Consensus among the hubs | It orders what needs no order: each log has one writer, and merging is a union. Raft and Paxos also assume that disks do not roll back, so the problem returns inside them. |
| Cosigners with intersecting write and read quorums | Chosen. |

## The design

A notice needs `t = 3` of `m = 5` cosigners, and the home hub signs last. After every start the home hub merges from
`r = 3` current cosigners before it signs. Since `t + r > m`, one of them signed whatever it has lost. The cosignatures
are in the notice, so a recipient need not trust the home hub either.

Cosigners are restored too, so the argument above applies to each of them. That is why a recovering member does not
count towards `r`, and why a group in which too few are current falls back on logins.

## What it costs

A new tip takes two round trips, not none: home hub to cosigners, and cosigners among themselves. Each log is stored
six times. A notice from a full round has 686 bytes. A federation needs two hubs, and with fewer than four it
tolerates no failure for attaches and rotations. Messages between attached agents need no round.

## Evidence

`crates/hub/src/witness/tests` runs a script for each of ten rules twice, and asserts that it is safe with the rule and
unsafe without it. Two removals do not show up as a notice for an old tip there, because cosigners that still hold the
event refuse to sign: without `HomeHubSignsLast` the script sees the home hub's signature on an uncosigned round, and
without `HomeHubCatchesUp` it sees a hub that is current with an outdated attachment record.
