# 5.9 Library workers stop after a restore that predates their agent

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

A worker stopped for good, although its node regained the agent a moment later.

## Cause

The node answered `not_found` before it had discovered its agents, and the libraries kept that error.

## Fix

The node now answers `unavailable` until its discovery is complete. The libraries repeat a batch item with that error,
`open_agent` waits through the creation call, and a failed tracker or reply consumer starts again at the next call.

## Tests

In `clients/conformance/test_outages.py`: `test_restore_neither_stops_a_worker_nor_exceeds_its_concurrency`.

## Cost

None.
