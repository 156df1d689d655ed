# Channels

## Problem

Twenty agents that sent each other their posts read five different orders, and a moderator written as an application could forge posts, because a message shows no
signature that a third party can check. [The protocol page](../docs/protocol/channels.md) has the design that was written before the code. This entry has the alternatives.
They were compared by argument; only the chosen design was built and measured.

## Transport: not messages

| Option | Per post and member | Why not, or why |
|---|---|---|
| Ordinary messages on a reserved queue | An outbox row, a receipt, a claim and a confirmation | An absent member costs a copy of every post for 7 days. A member's restore loses posts that were `delivered`, so a fetch is needed anyway. |
| Hubs fan out | One envelope per hub | Hubs would learn the membership, and a group key needs a change at each removal. |
| Unacknowledged envelopes, as for files (chosen) | One envelope, and a row at the member | The member states its last index, and that one rule repairs every loss. The log is the only queue, and no inbox sees a post. |

A pending post is not stored either. It lives as long as its call, and the owner's index of ids makes a repetition harmless, also after the author's restore.

One copy per node, instead of one per agent, was dropped. The owner does not know which agents share a node, and each agent's right to read needs the owner's answer, since a
delegation can end without an entry. Only the check of a post's signature is shared.

## The owner's restore

A restored owner has lost two things: the last entries, and perhaps a removal. Members can return the entries, but nothing proves that all have answered.

| Option | Verdict |
|---|---|
| Continue after collecting from members | It can give an index twice, and readmit a removed member if the holders of the removal are away. |
| Log the head in the session log, as markers | Markers expire after 7 days, so an older backup is unprotected. Beyond 32,768 they raise the horizon, which fails the agent's mail after a restore. |
| Keep the membership in the access list, which survives restores | It would allow an automatic resumption. It needs a new kind of entry, and the list is per node and small. This is the next step. |
| The fence as the epoch, and an explicit resumption (chosen) | The fence already rises with every recovery, and peers already see it. The application states the membership again. |

The price is one confirmation by the owner's group before each publication, which a message pays too. Without it, a rollback in place to just before an append would go unnoticed.

A post that only an absent member holds is the hard case. Its author's retry would get a second index, and that member would read it twice or in another order. The
owner cannot know the post, so it refuses every unknown repetition for an hour after a resumption. That also fails some posts that were never appended. A post that never left its node
times out as `backpressure` for this reason, so that the libraries repeat it without `retry`.

## Verification when reading

Verifying before storing would stop a copy at each author whose log is unavailable, and would miss a revocation between storing and reading. So a node stores
what is consistent, and checks authors in each read. A wrong `head` needs no signature check: an honest owner refuses such a post, so it always blames the owner.

A signature has no trusted time. After an emergency rotation, a member cannot tell the author's earlier posts from those of a thief who works with the owner, so all are
returned as `unverified`. A later post by the same author, under its new key, does vouch for the entries up to its `head`; using that would keep the history verified, and is not built.

## Measurements

[Performance](../docs/performance.md#channels) has the table. Eight cores of a busy machine ran all processes, and messages and posts alternated.

- With 20 members, a post's median was 1.05 to 1.33 times a message's. The p99 of 160 posts was 10 to 58 ms, and a message's 9 to 34 ms; in one run of six it was over twice the message's.
- A post of 60 kB takes 1.7 to 2.3 times a message's time, since the owner seals it once for each member.
- The paused node made no run slower in the median. The runs with 1,000 members have only 8 posts each.
- One asynchronous Python member posted 5,000 in 3.4 s, 500 at a time. A late member read 5,502 posts in 0.65 s.

Round trips between regions were not measured. A post waits for one confirmation and is relayed twice; a message waits for two and is relayed once.

## Not built

- Resuming without the application, and keeping an author's history verified after its emergency rotation.
- A limit on the rate of one member's posts or requests, files in posts, and one poll for several channels.
- Evidence of a fork that others can verify. A member only stops, and raises no alert. Both entries are signed, so the evidence exists.
- Members do not see the membership, and a post does not show its author's delegators.

## Found by the simulator

The first 2,000 random seeds gave an index twice in three runs. A node that had lost its agent to a clone still held entries that its hub had never confirmed. After its recovery the
next confirmation covered them, and it published them, although the clone had given their indexes to other posts. Two backups from different lines of restores do the same. The confirmed
position is therefore stored, and a recovery deletes all that follows it. That costs one more commit per post.

After that fix, 4,000 seeds with a channel broke none of its checks, apart from a few that the exemption for bug 4.9 covers. Two failed other checks, and were not investigated:
1000000000000341 lost a confirmed access rule, and 1000000000001120 raised `unconfirmed` at a member's node.

## Found in review

- A change of members during the 3 s of a resumption was overwritten by the resumption's older list. It is now refused as `unavailable`.
- After a restore, `not_member` promised that a post had no effect, although a lost epoch could have it.
- A probe that waited for an absent member's notice was never counted, so the lookup repeated without end.
- An independent reader found that an owner could repeat a post. A waiting call signs again with each new head, and the owner controlled both measures by which a member deleted ids: the index and the
  retention. Members now keep ids by their own clock, and refuse posts that are old enough to repeat a deleted one.
- It also found an unchecked `home_hub` in posts, a timeout that outlived its author's rotation, and rows without end for strangers with forged chains.
- A read without a wait ended after the first frame of a long history.
