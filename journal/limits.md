# Limits per invitation and per group

The [security review](security-review.md) left four findings in which one party could use up something that others need.

## The broadcast

Every hub stored 512 MiB of rotations per origin. An invitation could fill that at its hub, and the cosigners then
published for it until theirs were full too. Other agents' revocations reached no one. Two of the tests in
`keys/broadcast_shares.rs` failed on that code. The options were compared by arithmetic, and only the last was built.

| Option | Problem |
|---|---|
| Lower the invitation's rotation rate | Emergency rotations bypass it, and reach cosigners without a login. |
| Evict the oldest bulletins | The flood then evicts the revocations that an offline node has not seen yet. |
| Keep only each agent's latest event | A bulletin is a signed batch, so its origin would have to publish it again. The number of agents has no bound either. |
| Fair queuing at the rate that the quota allows | Sound for any number of flooders. But 256 MiB in 12 hours is 15 events a second, so a neighbor's 100,000 rotations would take hours. |
| Equal shares | The number of invitations is unknown, and one node may host all agents of a hub. |
| `used < free`, as for the disk ([floods.md](floods.md)) | Nothing drains for 12 hours, so each flooder halves the rest. Twenty accounts, or ten invitations, leave less than one event. |
| `used < 2 * free²` | Chosen. The first flooder still gets half, but `n` of them leave `1 / 2n`. A unit test publishes after 1,000. |

The review's obstacle was that cosigners do not know invitations. The attachment now carries the invitation's id, in 8
bytes. Four details came from asking how a flooder could charge someone else:

- A dishonest hub can invent invitations, so each group's pool is fixed and not shared by the same rule.
- An event can name any hub, so the pool is that of the replica which holds the agent.
- The thief of a signing key could attach with an exhausted invitation, and so block the revocation of that key. The
  first attach with a key therefore fixes the invitation.
- Any hub can publish false versions of an agent's last 16 events, and the group then publishes the real ones again. The
  first version charged those to the victim's ordinary account, and a test used it up that way. They now have their own.

The quota doubled to 1 GiB, and an honest hub stays within the half that its cosigners rely on. So a flood no longer
makes them publish everything a second time. The rule of one emergency rotation per agent and minute is gone: it delayed
honest agents during another's flood.

Evidence had the same hole, which the review missed, and it never expires. It now uses the same shares.

With default settings, eight hubs (`zoweave up --hubs 8`) and one node of 100,000 agents on 8 cores, in one run:

| Command | Result |
|---|---|
| `agent rotate --all`, three times | The home hub broadcasts all 300,000. |
| Twice more | It stops at 326,582 and raises an alert that names the invitation. Its cosigners broadcast the rest. |
| Twice more | The group stops at 598,725. |
| `agent rotate --all --emergency`, twice | Both report 8 of 8 hubs. |
| A third time | It reports 0 of 8 hubs. |
| An emergency rotation under another invitation of that hub | 8 of 8 hubs, in 20 ms. |

The check reads the agent's entry once, at the publishing hub. It took 0.33% of that hub's CPU samples during the second
mass rotation. Charges are saved once per MiB or minute, so a rotation writes no further row.

## Logs of a group

| Option | Problem |
|---|---|
| A fixed number of logs per group, as the review proposed | One log can take 26 MB, so it bounds no disk. A cosigner could fill it, after which the home hub could never create an agent. |
| A quota per member that introduces logs | Honest members pass the flood on, and are charged for it. |
| Every new log needs the home hub's [record proof](../docs/protocol/groups.md#signed-records) | Our first plan, and unsafe. Cosigners do not verify the proofs in a proposal. A dishonest home hub could send invalid ones, and each restored cosigner would then lose the log. |
| The proof, except during a catch-up; and at most half of a cosigner's free disk per group | Chosen. |

The quota need not be equal at all members, because a cosigner beyond it behaves as if the frames were lost. Our first
plan dropped only frames with events. The cosigner would have kept renewing the notice of a key whose rotation it had refused.

## Links and requests

| Resource | Before | Now |
|---|---|---|
| Links | No limit | 32,768 per invitation |
| Buffers | 292 MiB per link | Also 2 GiB per invitation. They are measured once a second, so a frame costs nothing. |
| Lookups, searches, reported evidence | A budget per link, which more links multiplied | Also one per invitation |
| Watch lists and listings | No limit. A listing read 512 events per agent to return the first. | One budget of reads, and a point read |
| MCP calls | No limit | 600 in any minute |

Closing the link is the simplest refusal of a watch list. But the node then sends the whole list again, and would use up
each refill without ever finishing. So a new link needs half of the burst.

Each simulator test of these limits was also run with its check disabled, and failed.

## Left open

- An agent can always extend its log, since nothing may block an emergency rotation. An invitation that is not revoked
  can so reach its group's quota. The `broadcast_share` alert names it after 128 MiB.
- A hub's CPU is not divided among invitations.
- A cosigner can still add logs to a member that is catching up, and a hub has no quota for its own group.
