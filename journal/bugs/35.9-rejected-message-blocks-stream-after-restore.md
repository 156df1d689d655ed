# 35.9 After a restore, a rejected message blocks its offline sender's next one

State: fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A recipient rejected a message while the next one was on its way to the mailbox. The sender stopped, and the recipient was
restored to a backup from before both. The second message was stored and not offered. After an acknowledgement it is offered.

## Cause

`list_outcome_markers` in `inbox/claim_markers.rs` marks every failure as `OutOfOrder`, even that of a message that was claimed in
order. The fix of 10.5 therefore does not count it as finished.

## Fix

A record states whether a consumer held its message at the outcome, and whether that could have overtaken an earlier one. The failure of
such a claim gets the marker `FailedInOrder` instead. `is_still_released` counts it as a failure, and `was_claimed_in_order` ignores it.

## Tests

In `tests/regressions/test_task_identity.py`:
`test_rejected_message_blocks_no_later_one_after_a_restore`.

## Cost

One byte for each record. A task's update, and a message that failed unclaimed, still get `OutOfOrder`, since earlier messages may be unclaimed.
