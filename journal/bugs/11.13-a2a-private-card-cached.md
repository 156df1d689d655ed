# 11.13 A card that was fetched with an `X-A2A-*` credential is cached as public

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

Once `expose` was down, anonymous callers got another caller's private card.

## Cause

All headers with the prefixes `A2A-` and `X-A2A-` counted as anonymous.

## Fix

Of those, only `A2A-Version`, `A2A-Extensions` and `X-A2A-Extensions` do. The same list guards failed tasks.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_credential_in_an_a2a_header_makes_the_card_private`.

## Cost

None.
