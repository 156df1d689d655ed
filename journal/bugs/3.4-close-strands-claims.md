# 3.4 A clean close fails messages that no handler saw

State: fixed

## Found by

An independent model that tested the client libraries.

## Symptom

After Ctrl-C on `receive`, or the close of two workers, claimed messages failed as `outcome_unknown`.

## Cause

A closing consumer lists its claims by polling, and stops at the first empty response. The node omitted every claim behind a released one. It also omits claims while the agent is detached or their sender cannot be checked.

## Fix

A poll with `max_in_flight` 0 and without `own_tasks` ignores the stream's order. For the other omissions, a poll with `close` releases all claims in the node.

## Tests

In `crates/sim/tests/scripted/messaging/leases.rs`: `closing_consumer_gets_its_claims_behind_a_released_one`, `closing_poll_releases_the_claims_while_no_hub_runs`.

## Cost

One optional field in the HTTP API.
