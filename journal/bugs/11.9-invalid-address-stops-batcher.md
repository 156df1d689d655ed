# 11.9 One Python send to a list hangs all later sends

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

After a send whose `to` was a list or a dict, all of the agent's submissions hung.

## Cause

The batcher's loop failed when it hashed the target.

## Fix

The target is a string. The node refuses that item alone.

## Tests

In `clients/conformance/test_python.py`: the program `invalid_address_fails_only_its_call`.

## Cost

None.
