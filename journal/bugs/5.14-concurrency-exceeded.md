# 5.14 More handlers run than `concurrency` allows, and Python's `close` mishandles tasks

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

Handlers overlapped after a restore, or after a blocking handler's task was canceled. Python's `close` kept taking
tasks, and left one open if it was cancelled.

## Cause

Only the node's count of claims limited the handlers. Python closed its servers one after another, and did not stop
their handlers when it was cancelled.

## Fix

Each server counts its own handlers. An interrupted blocking handler keeps its slot until it returns. Python stops all
servers at once, and a cancelled `close` cancels the handlers and reports their failures.

## Tests

In `clients/conformance/test_outages.py`: `test_restore_neither_stops_a_worker_nor_exceeds_its_concurrency`. In
`clients/conformance/test_python.py`: the programs `interrupted_handler_keeps_its_slot` and
`close_stops_all_servers_and_its_timeout_fails_their_tasks`.

## Cost

A cancelled `close` waits up to 5 s for its servers.
