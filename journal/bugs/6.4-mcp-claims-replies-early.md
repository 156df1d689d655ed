# 6.4 MCP claims replies early

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

`read_inbox` showed a late reply as verified after its key was revoked. A clean stop rejected unread replies, and messages that an
open read claimed after stdin had closed.

## Cause

The library's reply consumer claimed each reply on arrival, which is when the node checks the sender. Its queue had a random name
that no later run knew. The MCP library lets calls run for some seconds after the end of input.

## Fix

The server has no standing consumer. Each call claims with a consumer of its own (`mcp/claims.rs`), and a dropped claim is
released. Each request has its own queue `mcp-reply-…`, in which a late reply waits unclaimed until a read of any run lists it.
The end of stdin stops all claims. One shared reply queue was rejected: a call would have to claim older replies to reach its own,
and two servers of one agent would take each other's.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_late_reply_waits_for_the_next_run`,
`test_sender_of_a_late_reply_is_checked_when_it_is_read`, `test_open_read_claims_nothing_after_stdin_closes`.

## Cost

An open read lists the agent's queues four times a second, and a late reply appears up to 0.5 s after its arrival. A queue's
`consumer_count` counts recent calls.
