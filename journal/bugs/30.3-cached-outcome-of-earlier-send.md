# 30.3 `wait_for_outcome` returns the cached outcome of an earlier message with the same key

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

One process submitted a message under an expired key, and a long-running one awaited its id. The call returned at once as
delivered. The message expired unprocessed. No node was restored, unlike in 26.3.

## Cause

The libraries cache the agent's last 8,192 outcomes by id without an expiry. Only a submission through the same agent handle
clears the entry.

## Fix

The libraries use a cached outcome only for a message that the same agent handle submitted. For any other id they ask the node.
Asking for every id was rejected: a loop that awaits its own submissions would take 100 ms for each.

## Tests

In `tests/regressions/test_reused_task_keys.py`:
`test_library_awaits_the_message_that_another_process_submitted`.
In `clients/conformance/test_task_updates.py`: `test_outcome_of_a_reused_key_is_not_the_cached_one`.

## Cost

Awaiting a finished message of another process takes a query, after up to 100 ms. An agent handle remembers up to 65,536 more ids.
