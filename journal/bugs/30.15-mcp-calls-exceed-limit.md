# 30.15 MCP calls take 60 to 110 s while the node is paused

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

With a paused node, `get_task` and five other queries failed after 60 s, and `get_message_outcome` with the longest wait after 110
s.

## Cause

Only `read_inbox` and `update_task` have a limit of their own. The others use the library's timeout, which is 60 s beyond the
wait.

## Fix

None was attempted. Limit every tool that sends nothing in `call_tool`.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail: `test_call_ends_within_its_limit_while_the_node_is_paused`.

## Cost

None.

## Remaining

While its node is paused, an MCP query takes 60 s beyond its wait.
