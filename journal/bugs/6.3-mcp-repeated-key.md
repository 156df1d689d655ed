# 6.3 After an MCP restart and restores, a repeated key is processed twice

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

A repeated `send_message` was processed twice, and a repeated `open_task` showed an ended task as open.

## Cause

The server set `retry` only for keys in its memory.

## Fix

Every call with a key has `retry`. That is usable because of the fixes of 2.6 and 2.11, by which a new key with `retry` works
after a recovery.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_key_of_an_earlier_run_does_not_reopen_a_task_after_a_restore`.

## Cost

Each error of a keyed call has `may_have_been_applied`, since an earlier run may have sent it.
