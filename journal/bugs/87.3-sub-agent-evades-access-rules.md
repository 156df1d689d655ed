# 87.3 A sub-agent accepts the senders that its parent blocks

State: fixed

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

An agent's token may not allow a sender. It could create a sub-agent, which acts for the agent and accepted every sender that only the agent's own rules block.

## Cause

Rules select a recipient by name, and a sub-agent has a new one.

## Fix

The lookup of a rule tries the recipient, its ancestors, and then all agents.

## Tests

`crates/sim/tests/scripted/messaging/sub_agents.rs`: `rules_of_an_agent_apply_to_its_sub_agents`.

## Cost

Two names in memory per sub-agent.
