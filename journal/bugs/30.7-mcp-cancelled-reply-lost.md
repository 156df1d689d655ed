# 30.7 The reply of a `send_request` is lost if its cancellation takes 1 to 2 s

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A cancellation followed the result by 1.4 s. The next read returned nothing, and the reply was `delivered`.

## Cause

A reply is acknowledged after `CANCELLATION_DELAY`, which is 1 s, while `MAX_CROSSING_DELAY` is 2 s.

## Fix

Both use `MAX_CROSSING_DELAY`.

## Tests

In `tests/regressions/test_question_binding.py`:
`test_reply_of_a_request_that_is_cancelled_within_two_seconds_is_repeated`.

## Cost

A reply is `delivered` 1 s later.
