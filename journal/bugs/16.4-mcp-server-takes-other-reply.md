# 16.4 A second MCP server takes the reply of a running `send_request`

State: partly fixed

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

During a 5 s pause of one server, `read_inbox` of another returned its reply, and its call timed out.

## Cause

The fix of 6.4 treated the reply queue of any other process as abandoned after 250 ms.

## Fix

A queue's name identifies its server. Another server takes a reply only if it has waited for a lease, 15 s, or since before that
server started.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_read_does_not_take_the_reply_of_a_paused_server`.
`tests/regressions/test_gateway_liveness.py` shows what remains.

## Cost

A late reply to another run's call appears up to 15 s after its arrival.

## Remaining

If an MCP server is paused or cut off when its reply arrives, another server of the agent can show that reply in `read_inbox`
after 15 s, or at once if it starts in that time, and `send_request` then times out.
