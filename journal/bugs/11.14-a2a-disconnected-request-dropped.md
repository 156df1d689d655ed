# 11.14 `a2a connect` drops a complete request whose client closes at once

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

23 to 28 of 60 requests of 300 kB did not reach the agent.

## Cause

hyper drops a request's future at the end of the connection, which could precede the handler's reading of the body.

## Fix

The handler is spawned when the request's head is read, and learns of a disconnection through a token.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_request_of_a_client_that_closes_at_once_is_delivered`.

## Cost

One more Tokio task per request.
