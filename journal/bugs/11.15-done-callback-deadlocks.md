# 11.15 A blocking call in a done callback deadlocks the Python client

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

The client stopped while its leases were still renewed.

## Cause

The callbacks of `start_send` ran on the event loop's thread.

## Fix

They run on a thread of their own. Any other blocking call on the loop's thread raises.

## Tests

In `clients/conformance/test_python.py`: the program `done_callback_may_block`.

## Cost

None.
