# 21.7 `read_inbox` reports an empty inbox while the node is down

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

The result had no messages and no error, although the node held mail.

## Cause

The read repeated its poll until its deadline, and discarded the errors.

## Fix

A read that found nothing queries the node, and returns that query's error.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_read_fails_while_the_node_is_down`.

## Cost

One more query per empty read, which takes up to 5 s if the node is paused.
