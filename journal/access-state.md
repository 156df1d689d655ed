# A node's access state in the quorum log

## The problem

A model labelled 47 of 326 bug files with one cause: a node's rules, revoked tokens and related facts had no authoritative copy. The node wrote its sealed list to each hub to
which it had a link, its primary forwarded the writes unacknowledged, a start read a majority through a relay and then every member again, and the home hub copied all lists to new cosigners.
No write was ever confirmed, so no command could say whether a change would survive.

## Options

| Option | For | Against |
|---|---|---|
| One internal agent per node, whose entry holds the state | It inherits fencing, revocation and moves. | A restored node needs its revoked tokens *before* it can attach: the operator's `agent recover` is itself a call with a token. An agent also shows up in key logs, quotas, the broadcast and the removal of hubs, so hubs would learn more. |
| One list per node for life, with a write key that the primary checks | No generations, former lists or `RevokedList` entries | A leaked backup could read all later rules for good, and a dishonest primary could admit the thief's writes. The lists that hubs of 0.3 hold can contain a thief's entries, so the old key rules would have stayed as a migration. |
| **The same sealed entries, as records** | Only the replication changes, so all earlier tests of keys remain the specification. | The rules for keys stay. |
| One record per entry | No merge at the primary | 100,000 heads in each member's memory for each list, and as many summaries in each copy of the log |

Entries are therefore grouped into 1,024 pages per list and invitation. The primary merges a write into its page by the highest revision.

## What the log alone would have lost

A group that loses a majority starts an empty log, and its intact members then delete their copies. Under 0.3 one intact member was enough. Hubs of 0.3 also hold rows that name no group,
so no migration can put them into a log. Both cases have one answer: a member retains, outside any log, whatever a copy or a reset removes, in the table that 0.3 filled. A node reads single hubs until
it has heard from all, and then writes a marker to the log. A start that finds the marker reads only the log. The reader of single hubs already existed, for groups whose invitation a restore has erased.

The marker counts only under the node's own invitation. Otherwise the thief of a revoked key could write it just after an upgrade, and hide the retained `RevokedList` entry.
For the same reason a node compares its store only with its own invitation's pages: a thief could copy an entry, so that the owner skips it, and then delete it.

A forced move got the same treatment for nothing: the new group's log has no marker, so the node reads the former cosigners, even if it does not know of its rollback.

## Confirmation

A rule applies at once, and a second command waits for the log. So a node that is cut off still blocks a sender. The response's body could not get a field, since the Rust library of 0.3 refuses
unknown ones. Its status is 202 instead, which all three libraries of 0.3 accept.

## Lists that were never copied

A quarter of the random seeds now add rules, erase the journal at each restore of the node, and require each confirmed rule at the end. Three of the first 3,000 seeds failed, all at a change of the key.
In seed 417 a node replaced its secret, and was restored before it had written the new list. The next process revoked every former list unread, among them the only one with the rule. Bug 34.3 has the same cause.

A restored or rebuilt node now leaves a former list unrevoked until it has read all lists. If none of them revokes that one, it was never copied, and its entries apply. Three details keep a thief out:

- Only the entries of the node's own invitation count. A backup of the data has no invitation, and the entries from before format 4 count as others'.
- A revocation is the last entry that a node writes to a list, and former lists follow the current one. So a revoked list's rules are all in its successor.
- The later generations of a revoked secret are revoked unread, since its thief can announce them.

A thief with the node's own invitation gains in one case: the owner is restored to before both a move and a replacement, has the new secret at its start, and first reads the group that it had left. Under 0.3 that needed the secret to arrive after the start.
A restored node with a new invitation still ignores such a list.

The other two seeds were rollbacks in place, which [3.6](bugs/3.6-restore-revives-access.md) shows to be undecidable.

## What became weaker

A [review](access-and-upgrade-review.md) has since closed both cases, and the thief's gain above.

A dishonest primary can now delete entries at all members, through the log. Under 0.3 it could only omit them from its own answers and its forwarding, while the node also wrote to two cosigners directly.
Such a primary could already hide a node's restore. A running node writes the entries again on its next link.

Entries from before the upgrade are read from the primary and, directly, from the other members. Release 0.3 relayed those reads. So a restored node that can reach only its primary misses a change from a failover
under 0.3, if it has not run since that failover.

## Measurements

Six hubs and one node ran on 8 cores of a busy machine, with the profile `timing`. A start is timed from the spawn until a local message is delivered. "Before" is main without this change. Each pair ran in turn, once, with three restarts.

| Rules | Round trip between all processes | Restart: before; after | Restore of the directory | Hubs' CPU per restart | One rule's command |
|--:|--:|---|---|---|---|
| 0 | 0 | 0.03 s; 0.03 s | 0.04 s; 0.04 s | 0.06 s; 0.05 s | 2.0 ms; 3.2 ms |
| 0 | 40 ms | 0.60 to 0.62 s; 0.59 to 0.61 s | 0.82 s; 0.83 s | 0.12 s; 0.13 s | 1.2 ms; 91 ms |
| 99,990 | 0 | 7.2 to 8.0 s; 0.55 to 0.69 s | 3.9 s; 2.2 s | 5.4 s; 0.15 s | 1.6 ms; 4.7 ms |
| 99,990 | 40 ms | One restart exceeded 60 s; 1.6 to 1.7 s | Not reached; 4.8 s | Not reached; 0.28 s | Not reached; 90 ms |

Before, each link got the whole list, which the primary forwarded to five members. Now it gets only what the log lacks. A rule's command takes two round trips, since it now waits for a majority.
Failovers were not timed on processes.

## What this does not cover

- The list does not name the node's agents: 500,000 would exceed it, and the groups already list them. So bugs 13.4, 39.4, 40.1 and 4.4 are unchanged. Aliases (39.3) are not in it either.
- A named token has no expiry, so each revocation is an entry for good. The tokens of sub-agents add no entry.
- The rules for keys remain the larger half of the code. The node's source grew by 636 lines, half of them with its split into parts, and the hub's by 81.

## Wrong guesses

- The first version refused all changes of aliases at a restored node without hubs. `test_alias_that_is_added_after_a_restore_is_retained` needs them. Only rules that admit a sender wait now.
- The log was expected to end all ten bugs. Those at changes of the key and at upgrades from 0.1 and 0.2 do not depend on the replication.
