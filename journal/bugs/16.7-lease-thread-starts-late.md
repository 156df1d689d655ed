# 16.7 A TypeScript worker loses its first lease if the renewal thread starts late

State: fixed

## Found by

`test_lease_survives_a_blocked_event_loop`, which failed once on a loaded machine.

## Symptom

A new worker's handler blocked the event loop, and its message failed as `outcome_unknown`.

## Cause

The consumer claimed messages while its renewal thread was still starting. A delay of that start gives the same failure; the
original run left no evidence of its own.

## Fix

A consumer's first poll waits until the thread runs.

## Tests

In `clients/conformance/test_pools.py`: `test_lease_survives_a_slow_start_of_its_thread`.

## Cost

A client's first received message waits for the start of one thread.
