# 4.7 A restore that loses only sends is not detected

State: fixed

## Found by

An independent model that tested the documented limits on real processes.

## Symptom

A restored worker continued its task after losing a message that its peer had processed. Another lost a result that it had accepted, and
the completed task was open again.

## Cause

A plain message left before the session log had the version of its transmission. A task's update was answered after the local commit alone.

## Fix

Every copy of a message waits for that confirmation. So does the answer to a task's update, including a repeated call whose message is pending.
After 8 s the call ends with `timeout`. Until the confirmation arrives, further updates of that agent get `unavailable` at once, so that they
delay no plain sends in the same batch.

## Tests

In `crates/sim/tests/scripted/rollbacks.rs`: `message_leaves_only_once_a_restore_of_its_sender_is_detectable` and
`task_update_is_answered_only_once_its_loss_is_detectable`. The simulator's P3 check now covers lost transmissions, and the lab's exemption for them is gone.

## Cost

One confirmation more in each message's latency, and in each call that updates a task. A caller of the HTTP API must repeat an update that ends
with `timeout` under the same `idempotency_key`; the libraries do.

## Replaced tests

Three assertions of the lab's checker tests expected no P3 violation for a lost send at a change of the primary. They now expect one.

These scripted tests assumed that a plain message leaves without a confirmation:

| Test | Change |
|---|---|
| `message_of_a_task_leaves_only_after_its_version_is_confirmed` | The plain message must now wait too. |
| `running_node_reports_a_plain_send_again_if_its_primary_lost_the_report` | The delivery is asserted after the hub's restart instead of before it. |
| `burst_takes_as_many_round_trips_as_one_message`, `first_message_between_two_hubs_waits_for_one_dial_only` | Exactly four hops more, for the confirmation |
| `paused_peer_does_not_delay_other_peers`, `power_loss_of_the_former_hub_delays_no_lookup` | Same limits, but the failing hub is not the sender's backup. A silent backup now delays sends as it delays claims, by about a second. Two tests named `…_by_one_suspicion_timeout` bound that case. |
| `quota_of_the_next_hub_evicts_nothing_and_blocks_no_other_recipient` | The recipient's hub stops after the sends. With two hubs, sends now need both. |
| `hub_acknowledges_no_envelope_whose_write_failed`, on real processes | Three hubs instead of two, for the same reason. |
| `answers_to_receipts_accompany_later_frames` | The same maximum of frames. The count was exact, but with the new timing one or two answers share a frame. |
