# 6.10 `ListTasks` and card details alter doubles, and non-ASCII headers are dropped

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

A tenth of all doubles changed in their last digit. A header with a non-ASCII value did not reach the agent.

## Cause

By default serde_json does not round parsed floats correctly. Header values were carried only if they were ASCII.

## Fix

The workspace enables `float_roundtrip`. A `ListTasks` page keeps the agent's bytes, except for the failed tasks. Header values
are carried with one character per byte.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_numbers_and_header_bytes_pass_unchanged`. In the simulator:
`numbers_in_details_are_unchanged`.

## Cost

Parsing floats is slower; this was not measured.
