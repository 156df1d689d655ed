# 35.7 A library cannot cancel a message that it lists as pending

State: fixed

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

`wait_for_outcome` takes a listed message's `send_id`. It cannot follow the listing by itself, which would give the caller of `submit` another message's outcome, as in bug 26.3.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_library_cancels_a_listed_message_of_another_process`, `test_library_awaits_a_listed_message_of_another_process`.

## Cost

None.
