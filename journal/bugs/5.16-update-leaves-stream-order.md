# 5.16 A task's update leaves its stream's order

State: partly fixed

## Found by

An independent model that tested the documented limits.

## Symptom

A consumer got a plain message before an earlier update whose owner then died. A busy owner got an update before an earlier message.

## Cause

An update leaves its stream for its task's owner.

## Fix

A plain message waits for an earlier update that is reserved for an owner.

The rest follows from other promises. Let the only consumer have `max_in_flight` 1 and hold a request whose handler awaits input U, with a message M before U. Offering M exceeds the limit, and offering nothing is a deadlock, so U must come first. Likewise, if other tasks' messages waited for an update whose owner is dead, one death would stop the whole pool for a lease.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `plain_message_does_not_overtake_an_update_for_an_owner_that_dies`.

## Cost

A plain message can wait for a dead owner's lease.

## Remaining

A busy owner gets its task's update ahead of earlier messages, and other tasks' messages pass an update whose owner does not poll (`tests/regressions/test_task_order.py`).

No fix exists for either case, given `max_in_flight` and that a task's updates go only to its owner. The first is shown above. For the
second, let the stream hold the update U of task A and then the request of task B. A's owner renews its lease, but polls again only once
B has a result. U can go to no other consumer, so holding B for it is a deadlock. The node sees the same renewals from an owner that
will poll in a moment, so any finite wait lets B pass in some history.
