# 35.7 A library cannot cancel a message that it lists as pending

State: partly fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

An agent handle sent a message with a key, and another process used the expired key again. `list_pending_messages` returned the
new message. `cancel_message` with its id raised `not_found`, and the message stayed pending.

## Cause

Since the fix of 26.3, a handle passes the `send_id` of its own last send with that id. A Python or TypeScript caller cannot name
another.

## Fix

`cancel_message` names the message of the handle's last listing, unless the handle has sent another with that id since.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_library_cancels_a_listed_message_of_another_process`.

## Cost

None.

## Remaining

A Python or TypeScript handle that has used an idempotency key cannot await another process's later message with that key:
`wait_for_outcome` means its own. Following the listing there would give the caller of `submit` another message's outcome, which was bug 26.3.
The call is the same for both meanings, so only a new argument could fix it. That was not attempted.

`test_library_awaits_a_listed_message_of_another_process[report]` in the same file shows it, and is expected to fail.
