# 16.2 After a node's restart, an unacknowledged MCP message hides its sender's later mail

State: fixed

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

`read_inbox` returned nothing while messages of that sender waited.

## Cause

A restarted node holds back a stream until it has offered its stored claims again, since a consumer may not have seen them.
Since the fix of 6.4, the MCP server's consumers only renewed their leases.

## Fix

Such a consumer also polls, for no new message. The node cannot take a renewal as evidence that a claim was seen.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_unacknowledged_message_blocks_no_other_after_a_node_restart`.

## Cost

One more call every 3 s for each read with unacknowledged messages. After a restart, later mail waits for that call.
