# 21.9 A card's details change without an error

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

Details with 110 levels were confirmed and listed as null, and the integer 10^20+1 became 1e20.

## Cause

The node checks the depth only when it reads a card, and holds the details as parsed JSON with 64-bit numbers.

## Fix

The API and the command line refuse details with over 100 levels, or with an integer beyond 64 bits, and name the cause. Keeping their
text was rejected: `details` is a `serde_json::Value` in the Rust library, whose readers would still round it.

## Tests

`tests/regressions/test_gateway_limits.py` covers both cases. For the command line:
`published_card_is_found_from_another_hub_until_it_is_withdrawn`.

## Cost

Such a card was accepted before. Its publisher must write the integer as a string.
