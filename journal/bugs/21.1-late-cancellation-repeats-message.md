# 21.1 A late MCP cancellation makes the model process a message twice

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

After a cancellation of a finished `read_inbox`, its handles were unknown, and the next read returned the messages as new. The
official TypeScript SDK sends one whenever a finished call's signal is aborted.

## Cause

The fix of 6.5 took every cancellation as proof that the client had discarded the result, and released the messages.

## Fix

A cancellation counts only within 2 s of the result, and only for handles that the client has not used. The server cannot tell
whether such a result was discarded, so the message keeps its claim and its handle, and the next read repeats it with
`redelivered`, unless the handle is used first.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_cancellation_of_a_finished_read_repeats_nothing`,
`test_message_of_a_cancelled_result_keeps_its_handle`.

## Cost

A result that was discarded by a cancellation that took over 2 s counts as read: only `earlier_unacknowledged` lists its messages.
The messages of a cancelled result stay with their server until its next read or its stop.
