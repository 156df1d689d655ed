# The replica register

A node's replicas must agree on which of them is active, and on which others have every commit. Two replicas have no majority of their own, so the
node's group arbitrates. [The protocol page](../docs/protocol/register.md) has the rules. The replication rules were model checked before any code was
written; this page has the decisions that the model left open.

## Where the register is stored

| Option | Result |
|---|---|
| A field of a pseudo-agent's session entry | No change to feeds and copies. Rejected: entries merge by their maximum, and are compared by version. Two changes with one revision, of which a view change abandons the first, would look equal. |
| Whole records in each bucket's listing | The least code. Rejected: access state will be stored in the same way, and one bucket could then exceed a frame. |
| **Records as a second kind of entry** | Feeds name an entry by `EntryKey`. A record's version is the position of its batch, which no two writes share. The copy, the fingerprints and the view change are unchanged otherwise. |

Records cannot be deleted. A proposer that merges two logs under one tag keeps what the source lacks, and would bring one back. A deleted register would also look like a
restored group, which permits a rewrite: a deposed replica that resumed from a pause would make itself active. So an abandoned register stays, at about 800 bytes of its invitation's 1 MiB.
Access state will need tombstones.

A read waits for a later batch, as a change does. That costs an empty batch, which is rare: a replica reads once per view.

## Who may create it

The design gave each replica a key, and left the register's id arbitrary. But the id is in every HTTP response, and a restored group has no register. Anyone with an invitation
could then have created it with their own keys, which deposes the real node without an alert. The id is now the digest of a key that all replicas share. A chain of
signed lists from the first replica would need no shared secret, but grows with each replacement.

## Ending an earlier term

The design compared terms in each login. Instead the primary closes the earlier term's links when it writes the grant, and at that term's later joins. The logins of the next term
then find nobody attached, so the verdict, the clone check and resumes have no case for replicas at all. The proof is a frame after the join, and signs the process id that the join proves.

A wrong guess: that the register's group is the only one that needs this. The design put all of a node's agents at one hub, but nothing enforces that when the first standby is added. A group without the
register now takes the latest term of any open link. It cannot check that this term was granted, but only a holder of the register key can claim one.

## Links

| Option | Result |
|---|---|
| Share the agents' links | They hold frames until a commit is replicated, and a removal is needed exactly when none is. A standby has no such links. |
| One link, to the primary | After a failover the new primary would find no link of the active replica, and grant any takeover. |
| **A link to every member** | Six idle links per replica. The client needs no rule for choosing a view: it asks each member that claims to be the primary, and a deposed one cannot confirm an answer. |

A wrong guess: that tickets could come from the store. A replica joins with an empty one, so it could not reach an acting primary, and the node had no standby for as long as the home hub was away.
The first audit hid that, since it restarted the hub before it waited for the replica. Replicas now send each other their tickets.

## Moves

The register has since [learned to move](evacuation.md#the-register). The first decision was:

A move would need a second register at the new hub, and a replica that knows which one counts after a crash at any point. It is rare, so the node refuses it while it has
standbys. The operator removes them, moves the agents and adds them again, which is the design's "shrink the set first" done by hand.

## Checks

The scripted tests drive the real client against simulated hubs. Four rules were removed together in one build: the wait for a confirmed batch, the closing of earlier terms,
the record's version in the fingerprint, and the probe before a takeover. Ten of the 21 tests then failed.

The lab and the audit record a node's replicas as one process with one store. So their existing checks apply without any new exemption for failures or recoveries.

The audit found one thing about its own host. When its proxies stalled for 400 ms, the active replica removed its standby, and the audit then killed the only member. The node waited for that
member, as it must. The audit now confirms that another replica continues before it destroys any data. The lab does not, so a standby that stalls just before a `wipe` fails the scenario.

A stall of the lab's one disk also removed a standby, although the active replica's own sync was just as late. That gained nothing, and left one copy for 2 s. The standby's timeout now starts
once the active replica has synced the commit itself.

## Measurements

`scenarios/replica-loss.toml` ran on 8 cores of a machine whose other cores and whose disk were saturated by builds. Each completed run delivered all 199,468 messages, completed all 3,292 tasks, and had no recovery.
The table has the longest wait for `delivered`, in milliseconds. The target is 3,000, and the goal 1,000.

| Run | Wipe | Pause | Wipe while the hub is down | Remark |
|---|---|---|---|---|
| 1 | 221 | 1,150 | 387 | Before resumes replaced detach rounds |
| 2 | | | | The drain had not ended after 160 s, and the run left no logs. |
| 3 | 518 | 1,470 | 683 | 3,650 in the last 10 s, without a fault, while the cores waited for the disk 60% of the time |
| 4 | 400 | 1,500 | 423 | |
| 5 | 518 | 1,560 | 625 | With the later start of the standby's timeout |

Run 2 is unexplained. The machine's load average was 120. A removal just before a wipe would have that effect, and run 3 showed such a removal at another node.

After the pause the standby was active within 0.7 s: 400 ms of suspicion and 250 ms of probe. Plain messages waited up to 0.99 s in runs 4 and 5. The longer waits are those of task messages, and were not traced.

`scenarios/benchmarks/standby-cost.toml` ran alternately with one and two replicas per node, at 200 messages a second, with both replicas on one disk and no delay between them. The target is 3 ms more, and the goal 1 ms.

| | One replica | Two replicas |
|---|---|---|
| Handler's p50, ms | 6.67, 5.89, 7.46 | 7.32, 6.67, 6.87 |
| Nodes' CPU time, s | 6.5, 6.2, 7.5 | 11.5, 11.2, 10.9 |

The difference in latency is within this machine's noise. The CPU time includes the probes of the standbys by the clients and the lab.

`scenarios/fleet/replica-machine-loss.toml` ran for 50 s on six loopback hosts. One was killed and resumed, and a second was killed and replaced with no files. Nothing failed, and the longest wait was 432 ms.
A killed process closes its links, so a real power loss should wait as long as the pause.
