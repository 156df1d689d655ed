# 5.8 A handler gets another number than was sent

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

A TypeScript handler got integers above 2^53 rounded. Both Python and TypeScript rounded long fractions, and turned
extreme ones into 0 or infinity.

## Cause

The standard JSON parsers produce doubles.

## Fix

A number stays a double only if it is a safe integer, or a double that was printed with some precision. Others become
`bigint` or `ExactNumber` in TypeScript, and `Decimal` in Python. These types can be sent. TypeScript refuses NaN and
infinity, which it sent as null.

## Tests

In `clients/conformance/test_limits.py`: `test_handler_gets_each_number_unchanged`.

## Cost

Python calls a function for each fraction. TypeScript scans each response once more, and twice if it has a long number.
In Python, an exponent of over 18 digits gives `Decimal('NaN')`.

## Replaced tests

The test sent `1.79769313486231581e308`, which rounds to infinity. The node accepts only finite numbers, and let this one pass only
through the rounding error of 6.10. The test now sends `1.79769313486231580e308`, which also exceeds the largest double, and
`test_number_that_rounds_to_infinity_is_refused` has the former number.

## Upgrade step

A handler that wants the rounded value converts it: `float(value)`, `Number(value)` or `Number(value.text)`.
