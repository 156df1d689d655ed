# 6.5 MCP acknowledges messages that its client never saw

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

`update_task` acknowledged a message whose `read_inbox` result had crossed its cancellation. Of 40 parallel long replies, all were
`delivered`, and eight could not be read beyond 6 KiB.

## Cause

Only replies remembered their call. A reply was acknowledged before its first part was returned, and then kept only among the
latest 32 messages.

## Fix

A cancellation releases the unacknowledged messages of its call. `update_task` acknowledges only what was read before it started.
A reply stays claimed until its last part is read, and for 1 s more in case of a cancellation. The latest 64 acknowledged messages
stay readable, which is more than one call can acknowledge from reads.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_result_that_crosses_its_cancellation_is_unread`,
`test_long_reply_is_delivered_once_its_last_part_is_read`.

## Cost

A reply is `delivered` 1 s later. A long reply that is never read to its end or acknowledged is `rejected` at the stop.
