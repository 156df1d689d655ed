# 11.17 Concurrent requests by alias exhaust the file descriptors

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

After 2,000 concurrent Python requests, `open()` failed.

## Cause

Each request looked up its recipient on a connection of its own, and the pool kept them all.

## Fix

Each library makes at most 32 such lookups at once. Python keeps at most 128 idle connections.

## Tests

In `clients/conformance/test_limits.py`: `test_concurrent_requests_by_name_need_few_descriptors`.

## Cost

None.
