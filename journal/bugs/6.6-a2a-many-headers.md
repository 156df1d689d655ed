# 6.6 A peer's 25,000 headers abort `a2a expose`

State: fixed

## Found by

An independent model that reviewed the code.

## Symptom

One request aborted the process. A hung request for the card blocked every call.

## Cause

`HeaderMap` panics beyond 24,576 names. The card was fetched under the lock of the known paths, with no timeout.

## Fix

Both halves refuse a frame with over 1,000 headers when they parse it. The card is fetched without the lock, and the fetch is
repeated after 10 s or a connection error.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_invalid_request_neither_stops_the_exposer_nor_is_logged`,
`test_hung_card_request_does_not_block_other_calls`.

## Cost

None.
