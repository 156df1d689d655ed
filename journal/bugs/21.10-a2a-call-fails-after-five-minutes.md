# 21.10 An A2A call fails after five minutes without its node

State: open

## Found by

An independent model that tested the libraries and gateways.

## Symptom

The call failed as not sent, although `--timeout` was 24 h.

## Cause

`open_carrier` uses the library's limit of five minutes for repeating a submission.

## Fix

None was attempted. The carrier's submission needs the call's timeout.

## Tests

In `tests/regressions/test_gateway_limits.py`, expected to fail: `test_call_survives_a_long_outage_of_its_node`, which takes five
minutes.

## Cost

None.

## Remaining

If the node of `a2a connect` is down for over five minutes, a waiting call fails as not sent, whatever `--timeout` is.
