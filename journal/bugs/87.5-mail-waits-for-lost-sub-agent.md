# 87.5 Mail for a sub-agent that a restore has lost waits until it expires

State: open

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

The message fails as `expired`, by default after 24 hours, although the sub-agent's lifetime may have ended within seconds. P4 holds.

## Cause

Only the lost store had the signed retirement, and no hub knows the lifetime.

## Possible fix

Give the group the retirement and its time with the first login.

## Tests

`crates/sim/tests/scripted/messaging/sub_agents.rs`: `message_to_a_lost_sub_agent_fails_after_its_lifetime`. Random runs count it as `MailForLostSubAgent`.
