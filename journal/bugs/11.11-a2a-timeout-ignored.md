# 11.11 `a2a connect` ignores `--timeout` while its node is down

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

With `--timeout 5s`, a call got no answer within 30 s, and ran after 35 s.

## Cause

Only the node enforced the timeout, from its acceptance of the carrier.

## Fix

`connect` applies the timeout to the whole call. It then withdraws the submission, or cancels the carrier.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_timeout_includes_the_wait_for_the_own_node`.

## Cost

None.
