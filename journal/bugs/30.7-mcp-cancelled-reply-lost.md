# 30.7 The reply of a `send_request` is lost if its cancellation takes 1 to 2 s

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A cancellation followed the result by 1.4 s. The next read returned nothing, and the reply was `delivered`.

## Cause

A reply is acknowledged after `CANCELLATION_DELAY`, which is 1 s, while `MAX_CROSSING_DELAY` is 2 s.

## Fix

None was attempted. Use one constant.

## Tests

In `tests/regressions/test_question_binding.py`, expected to fail:
`test_reply_of_a_request_that_is_cancelled_within_two_seconds_is_repeated`.

## Cost

None.

## Remaining

The reply of an MCP `send_request` is not repeated if the cancellation follows its result by 1 to 2 s.
