# The session log

## Problem

A node's progress was known only to its home hub's memory. When both crashed, the hub could not rule out a restore, so the
agent recovered: a site with intact disks failed 69% of its backlog and 84% of its tasks. After a real restore the node did not
know which messages it had processed, and failed 71% of a backlog that no handler had seen. Exactly-once also rested on one
ordered path, so nothing could fail over.

The design that we built had been model checked for one agent, with atomic copies and without time. These are the decisions that
the models left open, and the rules that we changed.

## Layout

| Option | Cost per report | Why not |
|---|---|---|
| One row per batch of reports | One write per step | A recovery needs one agent's claims, and would scan a day of everyone's. |
| One row per entry | A read, and a write of up to 700 KiB | A busy agent rewrites its whole entry. |
| The latest claims in the head row | A read and a write | A read can miss the cache, and the machine's thread waits for it. |
| **A head row, and a row per report's claims** | Two writes, no read | Chosen. Heads are also in memory, about 110 bytes each. |

We reasoned about these and did not measure them. An entry has at most 32,768 claims, which keeps it below 1 MiB. That limit
removed all paging within an entry: it is read, sent, merged and imported whole.

## Copies

The design says that step 3 replaces a log atomically. A staged copy with a generation number would do that, but it makes every
view change cost the size of the log. The models have one agent, so what they need is atomicity per entry. We therefore copy in
place, one whole entry at a time, and change the tag last. In between, each entry is the old one or the source's, and both cover
all that was confirmed under the old tag.

Two complete entries with the same version and mail fence cover the same confirmed claims, so a copy compares only those, in 256
buckets with XOR fingerprints. For the same reason a restored hub need not delete its logs. It sets their tags to 0, and its old
entries shorten the next copy.

The model lets a backup copy in the background if its tag is below *the installed view*, which no process knows. The last view
that a proposer reads may be one that only a minority accepted. Marking a log as incomplete on that evidence can lose an entry in a
run with nothing but crashes. Members therefore also store the highest view that they know to be installed, and only that counts.

## The import follows the rotation

In the design, the recovery's commit merges the entry. That fails for two of the three ways in which a node gets to sign: after
`InUse` the other process keeps claiming until the rotation revokes it, and an emergency rotation through the cosigners has no
primary to ask. Each would end in a second recovery and a second rotation, or set the mail fence and fail the whole backlog.

So the recovery stayed as it was, and the hub answers the next login with `ImportEntry` if the node is still behind. By then the
rotation has ended the last epoch, so the entry is final. It costs one round trip and one sync. The model's `keep_fence_row` trace,
in which a recovered node attaches without the entry, is our rule removal `RecoveryImportsEntry`.

## An attach confirms nothing

`Attached` used to confirm the presented version. It no longer can, since the log may not have it. We could have logged every
presented version, at the price of a replicated write for each of 100,000 idle agents. Instead the node remembers whether anything
waits for a confirmation, and then reports a new version.

## The digest's key

A restored node must compute the same digests as the lost one, even with an empty disk and a replaced rotation secret. No secret
survives both. The agent's name does, because the node recovers it from its registration, and hubs see it only encrypted. It has
little entropy, so the digest has 16 bytes and does not rely on the key against collisions. A backup that guesses the name, the
sender and an idempotency key can confirm that guess.

## The counter ticks only after a write

The design has every hub write and replicate a counter each second. That is six syncs a second on an idle hub, and it would have
used the simulator's whole event budget in an hour of virtual time. What matters is that a disk without some report has a lower
counter than the group. So the hub writes a counter with the first report after a pause, and then at most once a second.

## A task's message waits at the node

The design has the primary hold a task's message until it has confirmed the preceding report. A hub cannot tell a task's message
from another, and the relay would need a queue for it. The node holds the sealed transfer instead, for one more round trip to its hub.
Without any hold, 1 of 1,200 seeds ended with a task open at one side only.

## A wrong guess

A proposer may start with an empty log if every attachment has a final version or names a connected process. Our first version
tested that as soon as step 1 was complete. After an ordinary restart of a hub its nodes reconnect faster than the backup answers, so
it discarded the log every time. No promise broke, and 1,199 of 1,200 seeds passed. We noticed only because a test of a rule that the
log should have masked still passed. A proposer now gives a source the suspicion timeout first, and the checker accepts a lost entry
only after a restore, a marked disk, or a source that did not answer.

## What the simulator found

The design's models have no moves, no import after the rotation, and no node that outlives a restore of its whole group. Each of these
gaps held a bug. The first three ran a handler twice, or after `outcome_unknown`.

| Frequency | Trace | Rule |
|---|---|---|
| Rare | A backup is taken between a recovery and its import. The node sets its mail fence, and is restored to that backup. Its version equals the entry's, so it attaches without the mail fence. | `AttachRequiresMailFence` |
| 1 in 6,000 | An agent moves away and back. The first group still has its entry, and a recovery imports that one. | `EntryFromBeforeMoveIsIgnored` |
| 1 in 6,000 | All hubs are restored while the node runs. The old entry exists, so the node sends only new claims. The entry then has a current version and lacks the claims in between. | `OutdatedEntryIsReportedAgain` |
| 1 in 10,000 | An agent recovers without an entry in another group, stays idle, and moves back. Its version is below the old entry's, so it recovers again. | The first attach after a move advances the version. |
| 1 in 5,000 | A deferred `PreVote` is repeated on a new link. The first one arrives late, replaces it, and gets the answer on its dead link. | Deferred requests are kept per link. |
| 1 in 30,000 | A restored home hub waits 15 minutes for the log of a backup that has left the group. | A former member gets only the suspicion timeout. |
| 11 in 6,000 | A task that was opened with `retry` fails as `restored` after a mere crash. | The node records the losses that no recovery followed. |

Our first `Attached` had a flag, "the hub has no entry". The third bug showed that only the node can judge an entry, so it now gets
the entry's version.

## Ten rare seeds

Ten of 250,000 seeds failed in this area, and we expected gaps in the checker behind most of them. Five were faults of the product.

| Seeds | Trace | Decision |
|---|---|---|
| 3 | A login supplies the entry while the backup is down. A view change makes the hub decide that login again. It finds its own unconfirmed entry and attaches, which removes the final version. A crash then loses the entry. | Product: the wait belongs to the agent's entry, not to the login. |
| 1 | All hubs are restored, and one later returns with a higher view of the same primary. The running primary "succeeds itself" with an empty log and keeps its sessions. It discards their reports for ever, since they create no entry. | Product: a primary that replaces its log ends its sessions. |
| 1 | An agent recovers without an entry, and stays idle. A former backup's obsolete entry is merged in, and makes it stale again. | Product. Our first fix advanced the version only after an empty disk. Its missing test showed that any backup does the same. |
| 2 | A proposer gives up on a silent source because the node is connected, and the node crashes before it has reported again. The proposer was paused, and the description arrived before its `InstallLog` left. | A stated limit. The checker had counted late descriptions as timely. |
| 1 | An acting primary and its backup are restored, and lose an attachment. The running node is told that it has restarted. | A stated limit, but a cheap one to remove: the login names the process's last epoch. |
| 1 | Two hubs are restored to an old federation file, sign a tip, and are restored again. Their new cosigner never saw the tip, and prevents a cold start. | No process can tell this from a restart. We added it to the limit on old files. |
| 1 | Restores of all hubs erase the bulletin of a recovery, and a sender with the old pin gets `outcome_unknown`. | The mail fence's rule. Republishing every tip after a cold start would avoid it, at the price of a full broadcast per power loss. |

Several gaps in the checker had one cause: it infers from frames when a proposer gave up on a source, and that decision sends
no frame of its own. It has since also miscounted two descriptions from one source, and missed an `InstallLog` that found no link.

## Obsolete logins

A login can wait at one hub while its process attaches at another and claims messages. If the first hub then becomes the primary
without an entry, it attaches "the same process" at the login's old version, and a detach stores that as final. The invariant
that a mail fence never falls found this; no run had added the node restore that turns it into a second handler run.

| Option | Why not |
|---|---|
| Discard the waiting logins at a view change | It misses a login that is delayed in transit, and costs every failover a round trip. |
| A view number in the login | After restores of a majority the node's number can exceed the hub's, so it needs an exception. |
| The login's number in the attachment | It changes a stored and signed type. |
| **Probe the link if the attachment is this process's and later than its `attached_epoch`** | Chosen. A node closes its links to a former primary, and a lost `Attached` costs one round trip. |

The same invariant found a node whose mail fence the entry lacked. It had imported nothing, a clone had then reported a new entry, and
after its attach it stayed idle. A restore lost that fence, so mail that had failed under it could still run. The hub now asks for
the node's entry before such an attach.

## The counter's window

The black-box audit restored a node, its primary and its backup to copies that were 130 ms old. No counter had been replicated in between, so two
agents continued their tasks. That is within the design's stated limit, but release 0.1 had caught it, as `unconfirmed`.

| Option | Result |
|---|---|
| A counter every 100 ms | Up to 60 more syncs a second per group, and the window only shrinks |
| Distrust the log after recovering any fact from the cosigners | A crash also loses unsynced facts, so a site's power loss would fail mail. |
| Store the data directory's creation time | Chosen. No copying tool can set it, and no crash changes it. A move to another disk costs that hub's log, which the other hub has. |

Snapshots of a volume keep the creation time, and still depend on the counter.
