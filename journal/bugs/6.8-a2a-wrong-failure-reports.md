# 6.8 An executed request is reported as not sent, and a subscriber's restore cancels a task

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

After a token reset during a call, `connect` answered "the request was not sent". The restore of a node that only subscribed
canceled another peer's task.

## Cause

Errors of the submission and of the later wait were not distinguished. A restore failed any task that a subscription showed.

## Fix

Any error after the submission is `outcome_unknown`. A restore fails a subscribed task only if this connector has sent it a
message. Other subscriptions end with error -32603.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_submitted_request_is_not_reported_as_unsent`,
`test_restore_of_a_subscriber_does_not_cancel_the_task`.

## Cost

None.
