# 32.2 A library with a named token gets no outcome after a restart without hubs

State: open

## Found by

An independent model that tested the fixes of access lists and named tokens.

## Symptom

A node restarted while its hubs were down. `send` with a named token and a `ttl` of 2 s had neither returned nor raised after 15 s, although
P4 bounds an outcome by 2 s after the expiry. With the default token, or before the latest fix of [3.6](3.6-restore-revives-access.md), it raises `DeliveryError`.

## Cause

`needs_verified_token` in `crates/node/src/contacts/replication.rs` admits `WaitForOutcomes`, but refuses `Events`. The libraries' trackers
query no outcome before they have opened the event stream, and they repeat that call without a limit.

## Fix

None was attempted. Admit an event poll that selects only `outcome` and `task` events, and withhold the latter until the token is verified.
Alternatively, let the trackers poll the outcomes while the stream is unavailable.

## Tests

In `tests/regressions/test_restart_in_outage.py`, expected to fail with a named token: `test_send_reports_the_expiry_of_its_message`.

## Cost

None.

## Remaining

If a node has not reached a majority of its group since its start, a library's `send` or `wait_for_outcome` with a named token waits until it has, even for a message that has expired.
