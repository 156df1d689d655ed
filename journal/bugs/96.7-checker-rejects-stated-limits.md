# 96.7 The simulator fails some runs that stay within the stated limits

State: open

## Found by

The simulator's [long sweeps](../checker-review.md#the-release-sweeps).

## Symptom and cause

| Seed | History | What the checker lacks |
|---|---|---|
| 96101128 | All hubs were emptied. One answered `unknown`, and reported the group's restore 2 ms later ([4.10](4.10-forgotten-agent-is-unknown.md)). | It asks whether the restore was unreported when the message failed, not when the hub answered. |
| 3000095000004 | A recipient's restore erased a claim and its only body. The sender had reported `sender_restored`, and a later backup sent the message again, which failed as `outcome_unknown`. | It requires a dead letter, and ignores that second outcome. |
| 1000096303038 | A task's owner got an update ahead of messages that waited behind its redeliveries ([5.16](5.16-update-leaves-stream-order.md)). | It allows that only in a pool. |
| 1500096611002 | A recovered sender's task request met a watermark of its stream, and failed as `outcome_unknown` ([2.7](2.7-restore-fails-waiting-mail.md)). | It allows that for the message, but not for its task. |
| 96809076 | A restarted primary confirmed a stored attachment to the node process that already had it. | It counts that as a second grant of the epoch. |
| 3000097029001 | A node raised `move_required` 6 ms after a hub had sent it the first new notice, which was 7 s old. | It allows a second from that notice's issue, not from its sending. |
| 8500096417005, 1000097031000 | Seven hubs and five replicas ran mostly idle for 7 minutes, or six hubs for 23. | Their heartbeats exceed its limit of 400,000 events. |

## Fix

None, since each would make the checker accept more. The product is not at fault, beyond the bugs named above.

## Tests

Expected to fail, in `crates/sim/tests/scripted`: `unknown_recipient_from_before_the_report_of_a_group_restore_is_no_violation` and
`checker_accepts_a_lost_claim_of_a_message_that_its_sender_has_lost`. Bug 5.16 has its own test, and the last four rows have none.
