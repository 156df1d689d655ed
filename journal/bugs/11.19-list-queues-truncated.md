# 11.19 `list_queues` stops at 1,000 queues

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

Abandoned reply queues hid the work queue.

## Cause

The libraries ignored `next`.

## Fix

They read all pages.

## Tests

In `clients/conformance/test_limits.py`: `test_all_queues_are_listed`.

## Cost

None.
