# 73.3 A thief of one agent learns which other agents have mail

State: fixed

## Symptom

A thief has a valid signing key of one agent, and the invitation of its node. While that node is offline, the thief attaches the agent. The hub then names to it each
other agent of the node that gets mail, including those that were created or rotated after the theft. It learns no sender and no content. 0.3 told it nothing.

## Cause

The hub took the first process that attaches an agent of a stopped process, under the same invitation, for its [successor](../../docs/protocol/sessions.md#joining).

## Fix

A successor must also sign with the next rotation key of an agent that it has taken over. That key derives from the rotation secret, whose holder could take every other agent anyway.
It costs one signature per restart. A node whose secret is off its host gets no announcements after a restart, as in 0.3.

| Rejected option | Why |
|---|---|
| A proof from the store or from `secrets/` | The thief has a copy. |
| A token that the node replaces with each new key | The hub would keep it in memory only, so it fails when hub and node restart together, and after the node's restore. |
| Announce an agent under a tag that only its key's holder knows | It still reveals the times, and a restored node knows few tags. |

## Tests

`thief_of_one_agent_gets_no_announcement_for_another` in `crates/sim/tests/scripted/identity/waiting_mail.rs`.
