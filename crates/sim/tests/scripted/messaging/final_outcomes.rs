//! An outcome that excludes processing is true, and stays so after the sender's restore.

use zoweave_client::types::{Address, OpenTaskRequest, TaskChange};
use zoweave_node::command::TasksCommand;
use zoweave_protocol::TaskState;
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{Backup, ConsumerMode, StopKind};

use super::send_identity::{overflow_session_log, restore_node};
use super::tasks::update_task;
use super::*;

const CANCELED: Failure =
    Failure { reason: FailureReason::Canceled, may_have_been_processed: false };

/// Returns a message that waits for the lookup of its recipient, and a backup that has it.
fn start_with_untransmitted_message() -> (Simulation, Agent, Outcome, Backup) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == ALICE_NODE && matches!(frame, Frame::Lookup(_))
    });
    let message =
        call_send(&mut simulation, &alice, SendRequest::new(bob.address, "canceled")).unwrap();
    let backup = simulation.take_backup(ALICE_NODE);
    (simulation, alice, message, backup)
}

fn cancel_message(
    simulation: &mut Simulation,
    sender: &Agent,
    message: &Outcome,
) -> Option<Failure> {
    simulation.call_node::<Vec<Outcome>>(sender.node, OutboxCommand::Cancel(message.key()));
    simulation.run_for(SETTLE_TIME);
    get_message_info(simulation, sender, message).outcome.failure
}

#[track_caller]
fn assert_stays_unprocessed(
    simulation: &mut Simulation,
    sender: &Agent,
    message: &Outcome,
    expected: Failure,
) {
    simulation.run_for(Duration::from_secs(30));
    assert_eq!(list_handled_payloads(simulation, 1), [""; 0]);
    assert_eq!(get_message_info(simulation, sender, message).outcome.failure, Some(expected));
}

#[test]
fn canceled_message_keeps_its_outcome_after_each_restore() {
    let (mut simulation, alice, message, backup) = start_with_untransmitted_message();
    assert_eq!(cancel_message(&mut simulation, &alice, &message), Some(CANCELED));
    simulation.clear_frame_filter();
    for _ in 0..2 {
        restore_node(&mut simulation, &alice, &backup);
        assert_stays_unprocessed(&mut simulation, &alice, &message, CANCELED);
    }
}

#[test]
fn canceled_message_is_not_sent_after_a_restore_with_an_incomplete_session_log() {
    let (mut simulation, alice, message, backup) = start_with_untransmitted_message();
    overflow_session_log(&mut simulation, ALICE_NODE);
    assert_eq!(cancel_message(&mut simulation, &alice, &message), Some(CANCELED));
    simulation.clear_frame_filter();

    restore_node(&mut simulation, &alice, &backup.with_restore_mark());

    let expected = Failure { reason: FailureReason::SenderRestored, may_have_been_processed: true };
    assert_stays_unprocessed(&mut simulation, &alice, &message, expected);
}

#[test]
fn canceled_message_is_not_sent_after_a_rollback_in_place_with_an_incomplete_session_log() {
    let (mut simulation, alice, message, backup) = start_with_untransmitted_message();
    overflow_session_log(&mut simulation, ALICE_NODE);
    assert_eq!(cancel_message(&mut simulation, &alice, &message), Some(CANCELED));
    simulation.clear_frame_filter();

    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(Duration::from_secs(30));

    assert!(
        list_handled_payloads(&simulation, 1).is_empty(),
        "bug 2.2: a canceled message is processed"
    );
}

#[test]
fn cancellation_survives_a_crash_before_its_confirmation() {
    let (mut simulation, alice, message, _) = start_with_untransmitted_message();
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Session(SessionFrame::ConfirmVersions(_)))
    });
    assert_eq!(cancel_message(&mut simulation, &alice, &message), None);
    simulation.clear_frame_filter();

    simulation.restart_host(ALICE_NODE, StopKind::Kill);

    let expected = Failure { may_have_been_processed: true, ..CANCELED };
    assert_stays_unprocessed(&mut simulation, &alice, &message, expected);
}

fn open_task(
    simulation: &mut Simulation,
    requester: &Agent,
    request: OpenTaskRequest,
) -> TaskChange {
    let command = TasksCommand::Open(vec![ForAgent { agent: requester.name.clone(), request }]);
    let change =
        simulation.call_node::<BatchResults<TaskChange>>(requester.node, command).remove(0);
    simulation.run_for(SETTLE_TIME);
    change.unwrap()
}

#[test]
fn result_that_completed_its_task_is_not_reported_as_unprocessed() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(0, ConsumerMode::Idle);
    let request =
        OpenTaskRequest { timeout_ms: Some(5000), ..OpenTaskRequest::new(bob.address.clone(), "") };
    let request = simulation.send_request(&alice, MessageRequest::OpenTask(request));
    simulation.assert_delivered(request);
    let task = zoweave_protocol::TaskId::from_request(alice.id, simulation.get_message_id(request));

    let result = update_task(&mut simulation, &bob, task, Some(TaskState::Completed), "result");

    assert_failed(&mut simulation, result, FailureReason::Expired, true);
}

#[test]
fn retry_after_a_recovery_fails_only_a_task_that_the_restore_erased() {
    let (mut simulation, alice, bob) = start_pair();
    let build_request = |key: &str, retry| OpenTaskRequest {
        idempotency_key: Some(key.into()),
        retry,
        ..OpenTaskRequest::new(bob.address.clone(), key)
    };
    let backup = simulation.take_backup(ALICE_NODE);
    open_task(&mut simulation, &alice, build_request("erased", false));
    restore_node(&mut simulation, &alice, &backup);

    for (key, expected) in [("erased", Some(FailureReason::Restored)), ("new", None)] {
        assert_eq!(
            open_task(&mut simulation, &alice, build_request(key, true)).task.reason,
            expected
        );
    }
    assert_eq!(list_handled_payloads(&simulation, 1), ["erased", "new"]);
}

#[test]
fn cancellation_withdraws_a_copy_whatever_the_senders_clock_reads() {
    for offset_ms in [-180_000, 180_000] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_clock_offset(ALICE_NODE, offset_ms);
        simulation.restart_host(ALICE_NODE, StopKind::Graceful);
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let message =
            call_send(&mut simulation, &alice, SendRequest::new(bob.address, "")).unwrap();
        simulation.run_for(4 * SETTLE_TIME);
        assert_eq!(simulation.get_queue_sizes(1).inbox_message_count, 1);

        cancel_message(&mut simulation, &alice, &message);

        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        let expected = Failure { may_have_been_processed: true, ..CANCELED };
        assert_stays_unprocessed(&mut simulation, &alice, &message, expected);
    }
}

#[test]
fn address_with_a_wrong_hub_fails_no_correctly_addressed_message() {
    for wrong_hub in 2..8 {
        let options = Options { hub_count: 8, node_hubs: vec![0, 1], ..Options::default() };
        let (mut simulation, alice, bob) = start_pair_with(options);
        let wrong_address = Address::new(bob.id, format!("hub{wrong_hub}"));
        let items = [(wrong_address, "wrong"), (bob.address, "correct")].map(|(to, payload)| {
            ForAgent { agent: alice.name.clone(), request: SendRequest::new(to, payload) }
        });

        simulation.submit_command(0, OutboxCommand::Send(items.map(Into::into).into()));
        simulation.run_for(4 * SETTLE_TIME);

        assert_eq!(list_handled_payloads(&simulation, 1).last(), Some(&"correct"), "{wrong_hub}");
    }
}

#[test]
#[should_panic(expected = "bug 7.13: a message that no handler saw fails")]
fn claim_whose_confirmation_was_in_transit_survives_a_restore() {
    let (mut simulation, alice, bob) = start_pair();
    let first_message = simulation.send_message(&alice, &bob, "first");
    simulation.assert_delivered(first_message);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.run_for(Duration::from_mins(1));
    let backup = simulation.take_backup(BOB_NODE).with_restore_mark();
    let message = simulation.send_message(&alice, &bob, "second");
    simulation.run_for(SETTLE_TIME);
    simulation.timing_mut().link_latency = Duration::from_millis(150)..=Duration::from_millis(150);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    // The claim has reached the primary, and its confirmation has not returned.
    simulation.run_for(Duration::from_millis(250));
    assert_eq!(simulation.history().count_handler_runs(message), 0);

    restore_node(&mut simulation, &bob, &backup);

    let failure = simulation.wait_for_outcome(message).failure.map(|failure| failure.reason);
    assert!(
        failure != Some(FailureReason::OutcomeUnknown),
        "bug 7.13: a message that no handler saw fails"
    );
}

#[test]
#[should_panic(expected = "bug 19.3: a message that nobody canceled fails")]
fn recovery_with_dropped_cancellations_fails_no_uncanceled_message() {
    let (mut simulation, alice, message, backup) = start_with_untransmitted_message();
    let carol = simulation.create_agent(1, "carol");
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let other = call_send(&mut simulation, &alice, SendRequest::new(carol.address, "")).unwrap();
    overflow_session_log(&mut simulation, ALICE_NODE);
    cancel_message(&mut simulation, &alice, &other);
    simulation.run_for(SETTLE_TIME);
    simulation.clear_frame_filter();

    restore_node(&mut simulation, &alice, &backup.with_restore_mark());
    simulation.run_for(Duration::from_secs(30));

    let failure = get_message_info(&mut simulation, &alice, &message).outcome.failure;
    assert!(
        failure.is_none_or(|failure| failure.reason != FailureReason::SenderRestored),
        "bug 19.3: a message that nobody canceled fails"
    );
}

#[test]
fn recovery_with_an_incomplete_session_log_fails_no_uncanceled_message() {
    let (mut simulation, alice, message, backup) = start_with_untransmitted_message();
    let carol = simulation.create_agent(1, "carol");
    overflow_session_log(&mut simulation, ALICE_NODE);
    let other = simulation.send_message(&carol, &alice, "fills the entry");
    simulation.assert_delivered(other);
    simulation.clear_frame_filter();

    restore_node(&mut simulation, &alice, &backup.with_restore_mark());
    simulation.run_for(Duration::from_secs(30));

    let failure = get_message_info(&mut simulation, &alice, &message).outcome.failure;
    assert!(
        failure.is_none_or(|failure| failure.reason != FailureReason::SenderRestored),
        "bug 19.3: a message that nobody canceled fails"
    );
}

#[test]
#[should_panic(expected = "bug 19.2: a retry without a first call fails")]
fn delayed_retry_of_a_recovered_sender_is_delivered() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(ALICE_NODE);
    let erased = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_mins(1));
    simulation.assert_delivered(erased);
    restore_node(&mut simulation, &alice, &backup);
    simulation.isolate_host(ALICE_NODE);
    let request = SendRequest {
        idempotency_key: Some("new".into()),
        retry: true,
        ..SendRequest::new(bob.address, "new")
    };
    let message = call_send(&mut simulation, &alice, request).unwrap();
    simulation.run_for(Duration::from_mins(2) + 2 * simulation.settings().max_clock_skew);

    simulation.heal_partitions();
    simulation.run_for(Duration::from_mins(2));

    let failure = get_message_info(&mut simulation, &alice, &message).outcome.failure;
    assert!(
        failure.is_none_or(|failure| failure.reason != FailureReason::SenderRestored),
        "bug 19.2: a retry without a first call fails"
    );
}

#[test]
fn checker_excuses_sender_restored_only_for_an_untransmitted_message_after_a_crash() {
    use zoweave_sim::Observation;

    let (mut simulation, alice, _, _) = start_with_untransmitted_message();
    let carol = simulation.create_agent(1, "carol");
    let message = simulation.send_message(&alice, &carol, "");
    simulation.run_for(SETTLE_TIME);
    let canceled = call_send(&mut simulation, &alice, SendRequest::new(carol.address, "")).unwrap();
    let backup = simulation.take_backup(ALICE_NODE);
    overflow_session_log(&mut simulation, ALICE_NODE);
    simulation.submit_command(0, OutboxCommand::Cancel(canceled.key()));
    simulation.run_for(Duration::from_millis(200));
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.clear_frame_filter();
    assert_failed(&mut simulation, message, FailureReason::SenderRestored, true);

    let id = simulation.get_message_id(message);
    for (stop_kind, is_retry, transmitting_node, expected) in [
        (StopKind::Kill, false, 1, true),
        (StopKind::Graceful, false, 1, false),
        (StopKind::Kill, true, 1, false),
        (StopKind::Kill, false, 0, false),
    ] {
        // Without the restore and its alerts, only the exemption explains the failure.
        let mut records = simulation.history().records().to_vec();
        records.retain(|record| !matches!(record.observation, Observation::Alert { .. }));
        for record in &mut records {
            match &mut record.observation {
                Observation::Stopped { kind, .. } => *kind = stop_kind,
                Observation::MessageCreated { request, .. } => {
                    let MessageRequest::Send(request) = &mut **request else { unreachable!() };
                    request.retry = is_retry;
                }
                observation @ Observation::Restored { .. } => {
                    *observation = Observation::MessageTransmitted {
                        node: transmitting_node,
                        sender: alice.id,
                        id,
                    }
                }
                _ => {}
            }
        }
        let result = zoweave_sim::checker::check_history(
            &records,
            simulation.federation(),
            simulation.settings(),
        );
        assert_eq!(
            result.is_ok(),
            expected,
            "{stop_kind:?}, {is_retry}, {transmitting_node}: {result:?}"
        );
    }
}
