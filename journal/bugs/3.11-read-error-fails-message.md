# 3.11 One read error deletes an intact message

State: fixed

## Found by

An independent model that tested disks and clocks.

## Symptom

After one `EIO`, the recipient failed a message as `rejected`.

## Cause

An I/O error counted as corruption. By reading, it also failed a message in the outbox, lost a request's `reply_queue`, and hid a task's result.

## Fix

Only corruption fails a message. After another error the claim, offer or transmission is repeated, and reading a task answers `unavailable`.

## Tests

`test_one_failed_read_of_a_payload_fails_no_message` in `tests/regressions/test_stored_payloads.py`. It covers the offer; the other three paths have no test.

## Cost

A payload that stays unreadable holds back its stream until it expires.
