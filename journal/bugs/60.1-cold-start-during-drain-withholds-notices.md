# 60.1 A cold start during a drain withholds the notices of attached agents

State: fixed

## Found by

An independent model, with scripted tests and random drains.

## Symptom

All hubs lost power while one was drained. Its agents attached, but the hub reported them as `unverifiable`, and their mail stopped when their notices expired. In some seeds it stopped at once.

## Cause

After a cold start, the home hub signs an agent's notice only once the agent has logged in there. Nodes enrolled only new keys.

## Fix

A node also enrolls an agent when it logs in at an acting primary, when its standby link to the home hub is new, and when its notice is overdue. Those enrollments begin after 5 s, in batches of 128 per 250 ms.

## Tests

In `crates/sim/tests/scripted/identity/enrollments.rs`: `notices_are_renewed_after_a_cold_start` and `attached_agent_is_not_unverifiable_after_a_cold_start`.

## Cost

One more login and round entry per agent at a home hub that stays a follower for 5 s. It was not measured on processes. After a cold start, a node's 10,000 agents need at least 25 s.
