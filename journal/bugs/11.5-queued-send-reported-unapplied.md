# 11.5 A queued send is reported as not applied

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

After a token reset, a waiting `send` or `request` raised an error with `may_have_been_applied` false. The application
sent again, and the handler ran twice.

## Cause

The error of the wait was passed on as if it were that of the submission.

## Fix

After a successful submission, `send`, `request` and `open_task` wrap such an error as unconfirmed.

## Tests

In `clients/conformance/test_outages.py`: `test_token_reset_leaves_a_queued_send_unconfirmed`.

## Cost

None.
