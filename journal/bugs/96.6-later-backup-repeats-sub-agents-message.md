# 96.6 A second restore, to a later backup, repeats a lost sub-agent's message

State: open

## Found by

The simulator, with seed 7000096406026. No release has sub-agents.

## Symptom

While a sub-agent's handler ran, its node was restored to before that sub-agent. The consumer kept running, and its acknowledgement got `not_claimed`.
The node was then restored to a backup with the claim, and with the sub-agent's last reported state. The same consumer ran the handler again.

## Cause

Any other agent recovers before such an answer, so the later backup is stale. A lost sub-agent has no key left, and nothing retires it ([87.5](87.5-mail-waits-for-lost-sub-agent.md)).
Its entry therefore still matches that backup, whose claim goes to a consumer that has forgotten it.

## Fix

None yet. The fix of 87.5 would end this too. A node that never answered for an unknown agent would make consumers keep the keys of removed sub-agents for ever.

## Tests

Expected to fail, in `crates/sim/tests/scripted/messaging/sub_agents.rs`: `later_backup_repeats_no_message_of_a_lost_sub_agent`. The checker has no exemption for it.
