# 16.4 A second MCP server takes the reply of a running `send_request`

State: partly fixed

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

During a 5 s pause of one server, `read_inbox` of another returned its reply, and its call timed out.

## Cause

The fix of 6.4 treated the reply queue of any other process as abandoned after 250 ms.

## Fix

A queue's name identifies its server. A call keeps a poll of its queue open, which claims nothing, outlasts a pause, and ends with the
process. Another server takes a reply only if it has waited 50 s, which no call does, or if it arrived before that server started and
its queue has no consumer.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_read_does_not_take_the_reply_of_a_paused_server`. In
`tests/regressions/test_gateway_liveness.py`: `test_read_does_not_take_the_reply_of_a_server_in_a_long_pause` and
`test_new_server_does_not_take_the_reply_of_a_paused_server`, whose case with a node restart is the expected failure.

## Cost

One more open poll per `send_request`. A late reply to another running server's call appears 50 s after its arrival.

## Remaining

A server that starts while another one has lost its connection to the node can show that one's reply in `read_inbox`, and
`send_request` then times out.

No fix keeps the promise of 6.4. In one history the first server has exited, and in the other it is paused and its connection is closed.
The node has the same reply in the same queue, with no consumer. The new server must return the reply at its first read in the first
history (`test_late_reply_waits_for_the_next_run`), and must not in the second. Waiting 50 s in both would make each restart miss that reply.
