# 87.6 Retired sub-agents use up their invitation's share for ever

State: partly fixed

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

Each sub-agent takes 1.5 KiB of its invitation's share at each hub of its group. Beyond [the share](../../docs/configuration.md#limits), the node can create no agent, and each of its agents can add only six events a day.
Every agent's token can cause that, also one from 0.3, which could create no agent. The node's limit of 200,000 allows about 300 MB a minute.

## Cause

Hubs delete no key log, and the node limits only how many sub-agents it holds at once.

## Fix

An agent's token creates no sub-agent unless it was created with `--max-sub-agents`, which bounds their total, with those of all tokens that derive from it. Tokens from 0.3 have 0, and so do
the tokens of sub-agents that a token for the whole node has created. [Delegation](../delegation.md#who-may-create-sub-agents) has the options.

## Tests

In `clients/conformance/test_delegation.py`: `test_agent_token_creates_no_sub_agent_by_default`, `test_max_sub_agents_counts_descendants_and_retired_ones`.
Expected to fail, in `crates/sim/tests/scripted/keys/group_limits.rs`: `retired_sub_agents_release_their_invitations_share`.

## Remaining

The sub-agents that the operator has allowed still use the share for ever, as retired ordinary agents do. A group could delete such a log once all its notices have expired.
A new invitation has a new share. We have not tested that as a workaround.
