# 21.9 A card's details change without an error

State: open

## Found by

An independent model that tested the libraries and gateways.

## Symptom

Details with 110 levels were confirmed and listed as null, and the integer 10^20+1 became 1e20.

## Cause

The node checks the depth only when it reads a card, and holds the details as parsed JSON with 64-bit numbers.

## Fix

None was attempted. The node should validate the details when they are published, and keep their text.

## Tests

In `tests/regressions/test_gateway_limits.py`, expected to fail: `test_card_details_are_unchanged_or_refused`, which covers the
integer.

## Cost

None.

## Remaining

A card's details are listed as null beyond 100 levels of nesting, and their integers are rounded beyond 64 bits.
