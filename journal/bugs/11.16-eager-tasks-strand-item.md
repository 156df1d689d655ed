# 11.16 With eager tasks, Python never repeats a blocked item

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

A result that the node blocked once was never sent.

## Cause

The loop for blocked streams started before the stream was added, and so ended at once.

## Fix

It starts afterwards. By reading, the same loop failed in Python and TypeScript if a replaced alias moved an item to
another stream; it now adds that stream.

## Tests

In `clients/conformance/test_python.py`: `test_blocked_item_is_repeated_with_eager_tasks`, which needs Python 3.12. The
replaced alias has no test.

## Cost

None.
