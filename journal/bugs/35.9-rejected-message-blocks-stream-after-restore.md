# 35.9 After a restore, a rejected message blocks its offline sender's next one

State: open

## Found by

An independent model that tested the clients and connectors.

## Symptom

A recipient rejected a message while the next one was on its way to the mailbox. The sender stopped, and the recipient was
restored to a backup from before both. The second message was stored and not offered. After an acknowledgement it is offered.

## Cause

`list_outcome_markers` in `inbox/claim_markers.rs` marks every failure as `OutOfOrder`, even that of a message that was claimed in
order. The fix of 10.5 therefore does not count it as finished.

## Fix

There was no time to attempt one. Give the failure of a message that was claimed in order a marker of its own.

## Tests

In `tests/regressions/test_task_identity.py`, expected to fail:
`test_rejected_message_blocks_no_later_one_after_a_restore`.

## Cost

None.

## Remaining

If a restore erases a message that its recipient had rejected, mail that was sent before that outcome arrived waits while its sender is offline.
