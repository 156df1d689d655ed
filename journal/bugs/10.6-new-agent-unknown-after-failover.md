# 10.6 Mail to an agent that was created during a failover fails as unknown

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

The mail waited during the outage, and failed as `unknown_recipient` when the home hub returned.

## Cause

No hub held the agent, and the home hub answered before its nodes had logged in.

## Fix

The [acting primary stores the agent](10.7-new-agent-cannot-leave-dead-hub.md), so the home hub learns of it in its catch-up. For an outage without a failover, the hub
answers `withheld` instead of `unknown` for 10 s after each catch-up.

## Tests

`crates/sim/tests/scripted/identity/failover_creations.rs`.

## Cost

Mail to a wrong identifier fails up to 10 s later after a restart of its hub.

## Replaced tests

`recovering_home_hub_signs_only_for_prioritized_agents` expected `unknown` right after the catch-up. It now expects `withheld` then, and `unknown` 10 s later.
