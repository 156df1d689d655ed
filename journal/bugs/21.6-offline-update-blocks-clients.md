# 21.6 Without a hub, MCP calls exceed 50 s and `task open --wait` ignores signals

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

`update_task` had no response after 62 s, and a send to the same peer waited behind it. The command survived five signals.

## Cause

The library repeats a refused update for five minutes, and neither caller limited that wait.

## Fix

While the node runs, `update_task` fails after 40 s and names the `idempotency_key` with which to repeat it. The command says why
its cancellation waits, and a second signal ends it.

## Tests

In `tests/regressions/test_client_commands.py`: `test_calls_end_while_the_hubs_are_down`.

## Cost

A send to the same peer keeps its order, and so waits for up to those 40 s.
