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
| Create sub-agents without end | The node then creates no agent, for good: [87.6](bugs/87.6-sub-agents-use-up-the-share.md), open. |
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
