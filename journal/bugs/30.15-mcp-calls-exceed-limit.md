# 30.15 MCP calls take 60 to 110 s while the node is paused

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

With a paused node, `get_task` and five other queries failed after 60 s, and `get_message_outcome` with the longest wait after 110
s.

## Cause

Only `read_inbox` and `update_task` have a limit of their own. The others use the library's timeout, which is 60 s beyond the
wait.

## Fix

Each query of a tool has a timeout: 50 s, or 5 s beyond the wait for an outcome.

## Tests

In `tests/regressions/test_question_binding.py`: `test_call_ends_within_its_limit_while_the_node_is_paused`.

## Cost

None.
