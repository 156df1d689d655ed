# Telling senders that a hub has restarted

A restored hub has lost mail, and does not know whose. Other hubs wait to redial it, for up to 2 s and later 30 s.
Whatever tells them of the start decides `recovery_ms`, which may grow by at most half from 40 to 1,000 hubs. With 5% of
the hubs restored on one machine, its p99 grew from 114 to 1,620 ms.

## Where the time went

We ran 1,000 hubs on 8 cores with 100 messages a second, restored 50, and profiled the whole machine. Each start was a
signed bulletin, so 50 starts were 50,000 signature checks and up to a million offers. The federation file, another
suspect, does not stand out in a starting hub's flat profile; a whole start takes about 60 ms of CPU.

## Options

| Option | Cost of one start | Why not |
|---|---|---|
| Broadcast (until `94e323a`) | Every hub | Quadratic when a fraction of the hubs restarts |
| Redial more often | None | Adds the interval to every recovery, and never ends for a hub that is gone |
| The hub dials its recent senders | Those senders | The list is in the backup, so it lacks exactly the latest ones |
| A cosigner tells the hubs that have registered | Hubs with unfinished mail | Its word must close a stale link, so a dishonest cosigner could keep closing a good one |
| A cosigner names those hubs to the restarted hub, which dials them (kept) | Hubs with unfinished mail | |

Only the first and the last were built. The last needs no signature, since the hello on an authenticated link is the
proof. Its extra dial costs nothing in the end: the receipts need that link anyway.

A hub does not know which mail is unfinished, since receipts are sealed. Registering whenever a link closes would involve
every hub that has sent anything for five minutes. But a node resends an unfinished message after 2 s, with the
`redelivered` flag. So a hub registers when it sees that flag, and when a link closes within 2 s of an envelope. That also
covers a power loss, which closes no link.

| 1,000 hubs on 8 cores, one run each | Broadcast | Registration |
|---|---|---|
| Busy cores before the faults | 3.8 | 4.3 |
| Busy cores in the 3 s after the starts | 7.7 | 5.3 |
| `recovery_ms`, p50 and maximum of 73 messages | 1,170 and 3,540 | 13 and 1,210 |

Most of the load before the faults was idle hubs, which woke up once per link to send a keepalive. Links now tick in
groups of 32. The next run, which also had unrelated savings per message, had 3.1 busy cores and a maximum of 957 ms.

## What it costs

A hub without unfinished mail keeps its stale link after the peer's power loss, until a TCP probe or its next envelope
draws a reset. That envelope is then sent twice. And a hub's neighbors in the broadcast tree now find it by their redial,
so for up to 2 s it gets rotations through offers.

## Two round trips on a new link

The slowest unaffected messages over an 80 ms path took 550 to 650 ms, and all were the first between two hubs: a dial,
the lookup, the message, and then a dial in the other direction for the receipt. The relay also waited for the peer's
hello before it sent, which nothing needed, since a peer acknowledges nothing before its hello. Now a hub sends as soon as
the link is open, and dials back when the lookup arrives.

## Registrations that were lost

In 1 of 9 long audits, mail that a restore had lost was resent after 35 s. The audit stops two of the five cosigners, and one
time in ten those are the two with which the sender's hub has registered. The hub dropped each registration with its link, and
registered again only at the node's next probe, which backs off to five minutes. A scripted test showed a second effect of
the same rule, which no run had reported: when a primary died, a hub whose last envelope was over 2 s old did not ask for the
next view, so old mail missed the failover.

| Option | Why not |
|---|---|
| Register with all five cosigners | 2.5 times the dials, and a rolling restart still loses all of them. |
| Always replace a lost registration | A hub would redial for ever for mail that finished long ago. |
| **Treat mail as unfinished until its next probe is due** | Chosen. One deadline per group replaces the rule for the last 2 s. |

Random runs missed it because they have at most 8 hubs, nearly all of which keep links to each other, and because they require
progress only within two minutes.
