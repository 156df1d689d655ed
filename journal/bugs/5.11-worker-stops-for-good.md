# 5.11 A worker stops for good

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

A peer's large float, a proxy's JSON error, `StopIteration`, `SystemExit`, or a message that was offered again stopped a
worker.

## Cause

Python encoded a received payload again to measure it. Any body with `error.code` counted as the node's. asyncio refuses
`StopIteration`, and ends its loop on `SystemExit`. An offer that overtook the answer to an earlier claim's settlement
was skipped, and never repeated.

## Fix

Measuring a payload cannot fail. A status that proxies use counts as the node's only with the node's code for it. The
blocking client wraps those exceptions. If a key was offered again during its settlement, the answer interrupts the
poll, and the next poll has no cursor.

## Tests

In `clients/conformance/test_outages.py`: `test_proxy_error_in_the_form_of_a_refusal_is_transient`,
`test_offer_that_overtakes_a_settlement_stalls_nothing`. In `clients/conformance/test_python.py`: the program
`any_exception_of_a_blocking_handler_rejects_its_message`. The test of 5.8 has the float.

## Cost

None.

## Failed attempts and wrong guesses

Releasing the skipped offer. With slow answers, each release was overtaken by the next offer, without end. The first
test delayed only one answer and passed; it now delays all.
