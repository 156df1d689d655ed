# 87.6 Retired sub-agents use up their invitation's share for ever

State: open

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

Each sub-agent takes 1.5 KiB of its invitation's share at each hub of its group. Beyond [the share](../../docs/configuration.md#limits), the node can create no agent, and each of its agents can add only six events a day.
Every agent's token can cause that, also one from 0.3, which could create no agent. The node's limit of 200,000 allows about 300 MB a minute.

## Cause

Hubs delete no key log, and the node limits only how many sub-agents it holds at once.

## Possible fix

Let a group delete a retired sub-agent's log once all its notices have expired. Until then, make the creation a right that the operator gives a token.

## Workaround

Revoke the token, and give the node a new invitation. We have not tested that.

## Tests

`crates/sim/tests/scripted/keys/group_limits.rs`: `retired_sub_agents_release_their_invitations_share`.
