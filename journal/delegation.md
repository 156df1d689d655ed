# Delegation and sub-agents

## The problem

An application review found that a recipient cannot tell a sender's company, that an allowed agent's sub-agent is blocked, and that 1,000
disposable agents took 8 to 13 s and stayed in every list. [The protocol page](../docs/protocol/delegation.md) has the invariants and the threat model.
This file has the options.

## Which key signs a delegation

Routine rotations must break nothing, so a delegation by an old key stays valid. Whoever has that old key can then backdate a new one.

| Key | Why not |
|---|---|
| The signing key of the tip | It is in every backup. A thief of last year's backup could mint delegations for ever. |
| The signing key, and a new signature after each rotation | The organization would have to reach all its delegates after each rotation and each restore. |
| The signing key, with each delegation anchored in the log | Two events per delegation. 32,767 sub-agents would fill a parent's log, and every recipient would store it. |
| The tip's own rotation key | The event that replaces a secret has the old secret's rotation key, so its thief could mint at the new tip. |
| **The next rotation key** | Chosen. Only the secret derives it, and each event commits to the secret that is current. It reveals a public key early, as owner proofs do. |

Issuing thus needs the secret, as creating an agent does.

## Where a revocation lives

| Place | Why not |
|---|---|
| A signed list that hubs serve | A hub can serve an old list, so it needs its own notices, broadcast, catch-up and fork handling. |
| Short lifetimes only | The organization could not stay offline. |
| The rotation's statement | Any hub can strip it, and a thief of that event's signing key can outrank it with a higher fence. |
| **A seal in the event** | Chosen. The tip's digest covers it, so notices, the broadcast, pins and every restore rule apply with no new code. |

Events must be repeatable from the secret, so a revocation is a recorded change like a move, and takes two events. It names the delegate and not one
delegation, so a restored delegator needs no memory of what it has issued. 16 bytes keep the longest evidence below 16 MiB.

An emergency rotation is an ordinary event, and only its statement says so. Making it a change would have put a journal write and a second event in front of
every key revocation. So the statement revokes at once and fails closed, and an issuer adds a sealed event afterwards.

A first draft let the hub batch the ordinary event of a revocation for 250 ms, which left recipients with a gap. The revoking event now pulls it forward.

## What an ended chain does

Offering the message without delegators would let a revoked agent past a block of its delegator, and would hide the problem from the sender. So the message fails, with its own reason.

## Access rules

`allow` keeps its meaning from 0.3, so no existing rule admits more. `allow_delegates` is a third value of the same rule, which leaves the rules' storage and replication unchanged.
A block wins over an allow of the sender itself, because the operator who blocks a company cannot know which of its agents were allowed one by one.

Blocked senders share a budget of one row a second, and a delegate looks blocked until its envelope is open. A chain in the credentials would have avoided that, but
shown it to hubs. So the node opens such an envelope on trial, before it pins anything.

## Cost without a chain

Each new field shares the tag byte of an optional field beside it. Events, envelopes, cards and inbox rows without one keep the bytes of 0.3, and need no migration.

## Sub-agents

An ordinary agent costs a journal entry per change, stays in the access list and returns after every restore. None of that helps an agent that lives for minutes.

| Design | Why not |
|---|---|
| Ordinary agents with a timer | Each retirement is a recorded change, so the journal in `secrets/` grows, and a restore regains every retired one. |
| A key that the parent certifies, with no log | It has no mailbox, so replies would need the parent's address, and every key check would need a second form. |
| **A log of two events, both signed at the creation** | Chosen. Hubs and peers see an ordinary agent. The retirement cannot fork, so it can stand in for any recovery. |

The price is at the hubs, which keep each two-event log. Deleting those needs a rule that a group can apply alike after any restore, and is open.

A sub-agent's name contains a digest of its root's name and one segment per level, so a token's scope is checked from the name alone. Its token is a MAC over the name and the expiry,
under the digest of the token that created it. So the node stores no token, and revoking that one ends them all.

## Who may create sub-agents

At first every token that covered the parent could. Each sub-agent costs hubs space for ever, so one agent's token could stop its node from creating agents ([87.6](bugs/87.6-sub-agents-use-up-the-share.md)).

| Right | Why not |
|---|---|
| Yes or no | A token with the right could still use the whole share. |
| A rate, or a number at once | It only delays that. |
| **A total per stored token** | Chosen. The operator knows the cost when granting it. Derived tokens count toward their issuer's total, so nesting gains nothing. |

The limit is in the token's file, so it has the token's fate in a restore or a takeover. The count is a row that commits with the sub-agents, so a crash or a takeover keeps it, and a restore
returns it to the backup's. A count in `secrets/` would survive that too, but needs a second durable write, and a token cannot cause a restore.
A token for the whole node has no limit, since it could always create agents.

## Measurements

`clients/conformance/benchmark_delegation.py`, on 8 cores with loopback links and the profile `timing`, while other cores were busy:

| Operation | Median |
|---|---|
| 1,000 sub-agents, until all are attached: HTTP; Python; the command line; a TypeScript process with its start | 180; 263; 230; 636 ms |
| One sub-agent | 5.9 ms |
| A revocation, until the delegate learns of a refusal | 18 ms |
| A request and its reply with 0; 1; 4 links | 8.9; 6.3; 8.9 ms, all within the noise |

A stream of 50 sub-agents a second ran for 15 minutes, each with a lifetime of 10 s and one message. From the 20,000th to the 45,000th, their node kept 55 to 62 MiB of memory and 16 to 22 MiB
of disk, and the Python client about 750 handles. The recipient's disk grew by 1.4 KiB for each, since it keeps their pins for 12 hours. Only the simulator has run that long.
