# 5.13 An answered call is reported as failed

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

The first of two concurrent calls with one idempotency key failed. In Rust, a request timed out behind 10,000 replies
whose futures were not yet polled.

## Cause

The second call replaced the first one's route. A Rust call added its route only when it was polled, and unrouted
replies used up the consumer's claims.

## Fix

Concurrent requests with one key share a route, and each handle of a task has its own. Rust runs `request` and
`open_task` in a spawned task.

## Tests

In `clients/conformance/test_task_updates.py`: `test_calls_with_one_key_all_get_the_answer`. In
`clients/conformance/test_limits.py`: `test_replies_to_unawaited_requests_delay_no_other`.

## Cost

A Rust request's timeout starts at the call, and its reply is acknowledged on arrival, as in the other libraries.
