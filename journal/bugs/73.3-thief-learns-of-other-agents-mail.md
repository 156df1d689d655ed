# 73.3 A thief of one agent learns which other agents have mail

State: open

## Symptom

A thief has a valid signing key of one agent, and the invitation of its node. While that node is offline, the thief attaches the agent. The hub then names to it each
other agent of the node that gets mail, including those that were created or rotated after the theft. It learns no sender and no content. 0.3 told it nothing.

## Cause

The hub takes the first process that attaches an agent of a stopped process, under the same invitation, for its [successor](../../docs/protocol/sessions.md#joining).

## Why it is open

Without successors, mail for a restarted node waits for its agent's turn among all logins. A proof from the store does not help, since the thief has a copy of it.
A proof from `secrets/` would be no stronger than the invitation, which is there too. A hub could instead announce each agent in a form that only
the holder of its current decryption key can recognize, at the cost of a key agreement per announcement. That still reveals the times.

## Tests

`thief_of_one_agent_gets_no_announcement_for_another` in `crates/sim/tests/scripted/identity/waiting_mail.rs`.
