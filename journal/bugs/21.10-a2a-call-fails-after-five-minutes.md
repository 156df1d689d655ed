# 21.10 An A2A call fails after five minutes without its node

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

The call failed as not sent, although `--timeout` was 24 h.

## Cause

`open_carrier` uses the library's limit of five minutes for repeating a submission.

## Fix

The Rust library's limit is a setting of the agent handle, and `connect` raises it to `--timeout`. That also covers its markers,
cancellations and reports of disconnections.

## Tests

In `a2a/connector.rs`: `call_waits_for_its_node_beyond_the_retry_timeout_of_the_library`, which injects a limit of 50 ms. It replaces a
test that stopped a real node for 305 s, and that passed once after the fix.

## Cost

None.
