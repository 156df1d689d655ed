# 11.21 Parallel `read_inbox` calls exceed their wait

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

Of two calls with a wait of 35 s, one took 70 s.

## Cause

A read's timeout started once it held the lock.

## Fix

The deadline includes the wait for the lock.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_parallel_read_keeps_its_own_wait`.

## Cost

None.
