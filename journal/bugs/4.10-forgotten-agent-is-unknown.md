# 4.10 An agent that its restored group forgot is `unknown`

State: fixed

## Found by

An independent model that tested key logs, revocation and moves.

## Symptom

After a restore of both hubs, mail to an offline agent that was newer than the backups failed as `unknown_recipient`.

## Cause

A cold start withheld only the agents that the group still held.

## Fix

After a group restore the hub answers `withheld`, then `unverifiable`, for every agent that it lacks. After any other cold start it withholds for
`recovery_timeout`. The lab now excuses `unknown` only if the whole group was wiped, and checks the first hub of a moved agent too.

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `mail_waits_for_an_agent_that_…`.

## Cost

Mail to a wrong identifier at such a hub fails late, or expires.

## Replaced tests

The audit expected `unknown_recipient` for an unknown agent after a restore of all hubs. That probe now runs at the end of the `failover` scenario, which
restores no group, and a second probe expects `unverifiable` after the restore of all hubs.
