# The review of delegation and channels

A model that had written none of this code read it, and then tried to break its promises as a dishonest delegate, owner and member.
Each fixed bug's test failed before its fix.

## Delegation and sub-agents

| Attempt | Result |
|---|---|
| Replace, add or omit a link above one's own | All three worked: [87.1](bugs/87.1-delegate-splices-its-chain.md), fixed. |
| Name a wrong hub for another's delegator | It delayed honest delegates: [87.2](bugs/87.2-forged-link-delays-delegates.md), fixed. |
| Use an agent's token to evade that agent's access rules | A sub-agent did: [87.3](bugs/87.3-sub-agent-evades-access-rules.md), fixed. |
| Use a former signing key | It mints nothing, but can end delegations: [87.4](bugs/87.4-former-key-ends-delegations.md), open. |
| Write to a sub-agent that a restore has lost | The mail waits until it expires: [87.5](bugs/87.5-mail-waits-for-lost-sub-agent.md), open. |
| Create sub-agents without end | The node then creates no agent, for good: [87.6](bugs/87.6-sub-agents-use-up-the-share.md), partly fixed. |
| Move a parent; wipe the active replica of a node with sub-agents | Both work, and now have tests. |
| End a chain while its claim is withheld | The sender gets `expired` within P4's bound, with `may_have_been_processed`. This has a test now. |

By reading only:

- A blocked sender whose node it controls can still send as a new agent without a chain. Only an allow list stops that, as documented.
- After a restore to before an agent's first issue, its emergency rotation adds no sealed revocation. The protocol page now lists that.
- A link whose tip lies beyond its delegator's log stays pending until the message expires, with a lookup each second. A blocked stranger can so store
  messages, at the one row a second that all blocked senders share.
- A new rule for a delegator or a parent sweeps no inbox. Each claim still checks it.
- We found no way for a removed sub-agent's name or key to return, since the API draws 60 random bits per name.

### The random runs

| Earlier change | Verdict |
|---|---|
| All consumers restarted after the healing | Too wide: it ended every stuck claim, whatever its cause. Now only a claim whose chain may have ended may wait, and it must finish once the chain is removed. |
| Mail for sub-agents lived 60 s | Too light: a retirement that never reached the sender passed as an expiry. That mail now lives as long as other mail, and bug 87.5 has a counted exemption. |
| A stored sub-agent's inception does not count as lost | Right: the backup has it, and only `read_stored_keys` omits it. |

With both changes, 1,999 of 2,000 delegation seeds passed, and 28 used the new exemption. Seed 7000000000455, from before channels, raised a false `move_required`, which we did not trace.

## Channels

The channels' author made the first fixes from the review's notes. The review's tests had failed before them, and two still failed afterwards.

| Attempt | Result |
|---|---|
| The owner collects two signatures for one post; it hides a gap at a page's end | Both worked: [87.7](bugs/87.7-owner-repeats-post-or-hides-gap.md), fixed. |
| A member names a wrong hub or backdates its post; a lookup failed earlier | Readers could differ: [87.8](bugs/87.8-readers-verify-different-posts.md), fixed. A wrong hub among six changed nothing, so the test names one outside the federation. |
| The owner shows a restored reader another order | It repeats a post: [87.9](bugs/87.9-owner-repeats-post-to-restored-reader.md), open. |
| A stranger presents a chain that stays pending | [87.10](bugs/87.10-owner-keeps-pending-stranger.md), fixed. A stranger cannot make a node store a channel. |
| A removed or revoked delegate, or a removed one's old or new sub-agent, posts and reads | Refused. Once a delegate is added again, its sub-agents read the posts of the meantime, since a delegator's rule has one start index. The manual now says so. |
| Sub-agents own and read a channel until their node removes them | No panic, and waiting calls end. A post to a retired owner's channel only times out, although it can never succeed. |

The last two rows were single runs in the simulator, and have no committed test. By reading only:

- `digest` covers the posts since the last gap only. The manual had promised all.
- If a reader cannot look up an honest author for 10 s, `follow_posts` passes that post for good, and shows only `follows_gap`. So members can read different posts without a dishonest party.
- A member can repudiate all its posts with an emergency rotation, as documented. A sub-agent has none, so a thief of its key can post together with the owner even after its retirement.
- We found no way for a member to make an honest owner seem forked.

On real processes, a sub-agent kept its parent's rules, a spliced chain's import was refused, a removed member neither posted nor read on, and a plain consumer saw no post.
No process with altered code ran, and no library of 0.3.
