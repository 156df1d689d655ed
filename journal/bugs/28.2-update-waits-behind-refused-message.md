# 28.2 On a full disk, a task's update waits behind a refused message

State: open

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

With only its reserve left, a worker never got the answer to its question, because the requester had opened a second task. A
requester's task failed as `deadline_exceeded` while its worker had `completed`, because one plain message preceded the result.

## Cause

The refusal of one new message refuses its whole stream (`inbox/credit.rs:104` and `:133`), so the update never reaches the check
that lends it the reserve.

## Fix

None was attempted. Lend the reserve to the small predecessors of an open task's update, or let the update pass them.

## Tests

`tests/regressions/test_resource_faults.py`: `test_full_worker_gets_an_answer_behind_a_new_request`,
`test_full_requester_gets_a_result_behind_a_plain_message` (expected to fail).

## Cost

None.

## Remaining

On a full disk, a task's update waits behind a refused message.
