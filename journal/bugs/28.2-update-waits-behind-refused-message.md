# 28.2 On a full disk, a task's update waits behind a refused message

State: partly fixed

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

With only its reserve left, a worker never got the answer to its question, because the requester had opened a second task. A
requester's task failed as `deadline_exceeded` while its worker had `completed`, because one plain message preceded the result.

## Cause

The refusal of one new message refuses its whole stream (`inbox/admission/mod.rs:104` and `:133`), so the update never reaches the check
that lends it the reserve.

## Fix

A message of up to 16 KiB from the peer of an open task may use the reserve. The node cannot see whether an update follows, so a
token bucket limits these messages to 1 MiB at once and 64 bytes a second, with 1 KiB added for each.

Two designs were rejected without a trial. Without the bucket, the flood of requests that filled a worker's disk would take the
half of the reserve that its results need. Returning the message to its sender with `InboxLimit` would delete the hub's
acknowledged copy while that sender may be offline.

## Tests

`tests/regressions/test_resource_faults.py`: `test_full_worker_gets_an_answer_behind_a_new_request`,
`test_full_requester_gets_a_result_behind_a_plain_message`.
The second is expected to fail with a plain message of 32 KiB.

## Cost

A full node accepts some new messages, which take up to about 3 MiB of the reserve at once. The bucket is full again after a
restart.

## Remaining

An update still waits behind a message of over 16 KiB, or behind more than the bucket admits. A fix needs a hub that delivers
later envelopes while it keeps a refused one, and updates that take effect out of their stream's order. There was no time to attempt that.
A higher limit is no fix: whatever space the node has, a peer can send more than that before its update.
