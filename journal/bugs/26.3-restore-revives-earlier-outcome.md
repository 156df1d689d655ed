# 26.3 A restore gives a reused key the outcome of its earlier message

State: partly fixed

## Found by

The simulator's scenario `ReusedKeys`, in 2 of its first 60 seeds.

## Symptom

An application used an expired idempotency key again, and awaited the outcome. Its node was restored to a backup
that held the earlier message. The new message was reported as `delivered`, and no handler got it.

## Cause

A query names only the agent and the message id, which both sends share. The earlier outcome stays readable for 10 minutes of
run time, and the restore has turned that time back.

## Fix

Each outcome has a `send_id`, and a query or cancellation can pass it. The node answers for no other send. The libraries, the CLI and
the MCP server pass it, and match `outcome` events by it.

For a query without it, the node stores when it last learned of a restore, from the mark or a recovery. It hides each keyed outcome
whose key was free by then. The wall clock alone cannot decide, since an outcome must also outlast a long downtime.

## Tests

`crates/sim/tests/scripted/messaging/reused_keys.rs`, and for all libraries `test_restore_gives_a_send_no_outcome_of_another_with_its_key`
in `clients/conformance/test_outages.py`. The exemption `OutcomeOfEarlierSend` is deleted.
`query_without_a_send_id_gets_no_earlier_outcome_after_an_undetected_rollback` is the expected failure.

## Cost

29 bytes for each outcome in the API. A library keeps the send ids of its last 32,768 keyed sends, or up to twice as many. After a restore, a query
without `send_id` gets `sender_restored` for an expired keyed message that finished over 10 minutes before. Rust code that builds a
`MessageKey` by its fields adds `send_id: None`.

## Remaining

A query without `send_id` (plain HTTP, or a library in another process than the send's) can still get the outcome of another message with its key: after a rollback in place that the node has not detected, or if one restore let it accept a live key again and a second returns to the first message.

No node can fix that. In one history it is stopped for an hour, and the client asks for the first message. In the other it runs, accepts the key
again and is rolled back, and the client asks for the second. Disk, clock and query are equal, and only the first must get `delivered`.
