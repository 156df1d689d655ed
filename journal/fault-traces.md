# Fault traces, operating conditions and fuzz runs

These are the interleavings and conditions that the design had to survive, each with the test that keeps it so. `cargo test --workspace NAME` runs one.

## Fault traces

| Trace | Result | Test |
|---|---|---|
| A node is restored to an acknowledged claim, and its consumer polls before the attach. | Not offered | `claim_in_a_backup_is_not_offered_again` |
| A hub crashes with the only copy of a rotation. The restored node replaces its secret. | No fork | `event_hidden_by_a_restore_causes_no_fork` |
| An agent moves to a hub with a lower start number, and is restored to before that. | Stale | `backup_from_before_a_move_to_a_hub_with_a_lower_start_number_is_stale` |
| A task's request is queued while either side recovers. | It runs on neither side. | `request_that_is_queued_during_a_recovery_runs_on_neither_side` |
| A backup holds a processed message as never transmitted. | `may_have_been_processed` | `message_that_a_backup_holds_as_untransmitted_may_have_been_processed` |
| A send is retried after the sender's restore. | Processed once | `retry_after_the_senders_restore_is_processed_once` |
| A signer is removed, and another signer and the home hub are restored. | No notice for the old tip | `removing_a_signer_and_restoring_two_more_yields_no_notice_for_the_old_tip` |
| A restored hub catches up from a former cosigner, and then gets the later versions. | It catches up again. | `home_hub_that_caught_up_under_an_obsolete_version_catches_up_again` |
| A clone sends a message that was queued before the first attach, and the recipient is restored. | Processed once | `message_that_a_clone_transmitted_before_the_senders_first_attach_is_fenced` |
| A dead process's login arrives after its successor has attached. | No `conflict` | `delayed_login_of_a_dead_process_causes_no_conflict` |
| Three former cosigners sign. | Rejected | `notice_from_three_former_cosigners_is_rejected` |
| A rotation key signs an envelope. | Rejected | `rotation_key_does_not_sign_envelopes` |
| A revoked key makes first contact after an invalid event was broadcast. | Rejected | `revoked_key_is_rejected_at_first_contact_after_invalid_events_were_broadcast` |
| The sender rotates during a backlog, or its first message is lost. | All delivered in order | `backlog_in_the_inbox_is_sealed_again_after_the_sender_rotates`, `recipient_reports_a_lost_predecessor_before_any_timeout` |
| A rotation overtakes a receipt. | Delivered at once, with no alert | `rotation_that_overtakes_a_receipt_delays_nothing_and_raises_no_alert` |

## Operating conditions

| Situation | Result | Test |
|---|---|---|
| A process loses all its data. | Later messages are delivered. | `every_message_is_delivered_after_any_process_loses_its_data` |
| Power fails after an acknowledgement, a cosignature or a receipt. | Nothing acknowledged is lost. | `acknowledged_envelope_survives_a_power_loss`, `cosigned_event_survives_a_power_loss_at_the_moment_of_its_notice`, `power_loss_at_any_step_of_a_delivery_costs_only_time` |
| A hub's storage returns errors. | No acknowledgement | `hub_acknowledges_no_envelope_whose_write_failed` |
| The disk fills, and the process restarts. | Writes are refused, and data survives. | `hub_survives_a_full_disk_and_a_restart_on_it_under_traffic`, `node_refuses_sends_on_a_full_disk_and_keeps_its_outbox` |
| Bits flip in a store, or it is truncated. | An error, and a repair | `damaged_store_gives_an_error_or_the_right_rows`, `damaged_stores_are_refused_and_repaired_without_a_backup` |
| A hub returns after a long outage. | Its queue drains at once. | `queue_drains_at_once_when_its_hub_returns_after_a_long_outage` |
| An emergency rotation meets queued envelopes (1,000 in the test) or a large frame. | The rotation goes first. | `emergency_rotation_overtakes_envelopes_on_every_link`, `control_frame_overtakes_partly_sent_bulk_frame`, `steps_take_control_events_first_and_a_bounded_amount` |
| A peer is paused with its sockets open. | Other peers see no delay. | `paused_peer_does_not_delay_other_peers` |
| Links have a 300 ms round trip. | 1,000 messages cross in one trip. | `burst_takes_as_many_round_trips_as_one_message` |
| Many clients reconnect at once (300 in the test, 8,000 in `zoweave-bench reconnect`). | All connect. | `simultaneous_handshakes_all_complete` |
| A clock steps. | No failure within `max_clock_skew`; beyond it the error names the offset. | `clock_step_is_harmless_within_the_skew_limit_and_named_beyond_it` |
| A mailbox is abandoned. | It is emptied, and senders learn of the expiry. | `abandoned_mailbox_is_emptied_at_expiry`, `message_to_an_absent_recipient_fails_within_the_bound` |
| A rotation is interrupted at any step. | Signing and the next rotation work. | `interrupted_rotation_leaves_signing_and_the_next_rotation_working` |
| Many lookups name unknown identifiers. | Limited, and nothing is stored | `flood_of_unknown_identifiers_is_limited_and_stores_nothing` |
| A fork arrives at each entry point, and the process restarts. | The evidence stays. | The modules `keys::duplicity` and `witness::tests::duplicity`, `fork_of_an_own_log_freezes_the_agent_across_restarts` |
| A peer never replies. | Each call ends with a specific error. | `every_call_ends_although_no_hub_replies`, `hub_stops_waiting_for_neighbors_that_never_answer`, `lost_round_is_repeated` |

## Fuzz runs

Each [target](../docs/testing.md#fuzzing) ran for 10 or 17 minutes, up to 13 at once on 8 AMD EPYC cores, and none failed. Those runs predate 0.3.

| Target | Input | Property, besides no panic | Executions in millions |
|---|---|---|---|
| `cesr` | A CESR stream | Parsed events round-trip. | 4.3 |
| `key_events` | Events to merge into a log | Only signed events are stored. | 45 |
| `evidence` | Evidence of a fork | Only the real fork verifies, offline too. | 41 |
| `chunks` | A link's bytes | Frames do not depend on the read size. | 31 |
| `frame` | A frame | It round-trips and does not grow. | 81 |
| `bulletin` | A bulletin's content | The same | 90 |
| `credentials` | An envelope's notice and events | An unsigned notice does not verify. | 78 |
| `message` | A message or receipt | The local API can show its payload. | 79 |
| `envelope` | A sealed envelope | Only the signed header and content open. | 44 |
| `plaintext` | The bytes inside the encryption | The same | 5.9 |
| `block` | A block of the store | Its entries round-trip. | 80 |
| `redo_record` | A redo log record with valid checksums | | 0.47 |
| `store_files` | Damage to a data directory | An error, or every row | 0.48 |
