# 32.2 A library with a named token gets no outcome after a restart without hubs

State: fixed

## Found by

An independent model that tested the fixes of access lists and named tokens.

## Symptom

A node restarted while its hubs were down. `send` with a named token and a `ttl` of 2 s had neither returned nor raised after 15 s, although
P4 bounds an outcome by 2 s after the expiry. With the default token, or before the latest fix of [3.6](3.6-restore-revives-access.md), it raises `DeliveryError`.

## Cause

`needs_verified_token` in `crates/node/src/contacts/replication.rs` admits `WaitForOutcomes`, but refuses `Events`. The libraries' trackers
query no outcome before they have opened the event stream, and they repeat that call without a limit.

## Fix

The node admits an unverified token's poll if it selects `outcome` and not `alert`. It returns a `gap` in place of new events, so the
tracker queries its messages by their ids. The cursor stays before those events, and the reader gets them once its token is verified.

Each library's tracker queries tasks apart from messages. The node still refuses the query of a task, which delayed every later query.

Returning the `outcome` events themselves was rejected: a revoked token would learn the ids and outcomes of other tokens' messages.

## Tests

`test_send_reports_the_expiry_of_its_message` and `test_unverified_token_reads_its_events_only_after_a_hub_contact` in
`tests/regressions/test_restart_in_outage.py`. `restricted_reader_gets_one_gap_and_the_events_after_its_verification` in
`crates/node/src/event_log.rs`.

## Cost

Such a poll returns after at most 0.5 s, and shows when an event occurs. A library of 0.2 that also waits for a task still gets its
outcomes only after the first contact with a hub.
