//! What the session log's markers preserve in a restore, and how much of an entry they take.

use zoweave_client::types::{
    AgentState, OpenTaskRequest, PollRequest, SettleRequest, Settlement, TaskChange,
};
use zoweave_node::command::TasksCommand;
use zoweave_protocol::session_log::{LoggedClaim, MAX_CLAIM_COUNT};
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox};
use super::send_identity::restore_node;
use super::*;

/// Runs `workload` while bob's entry has space for `free_count` claims, and then restores bob.
/// Returns how many dead letters the restore makes of an earlier message that nobody has claimed.
fn count_dead_letters_after(
    free_count: usize,
    workload: impl FnOnce(&mut Simulation, &Agent, &Agent),
) -> usize {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(0, ConsumerMode::Idle);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let queue = Some("orders".parse().unwrap());
    let request = SendRequest {
        queue: queue.clone(),
        ttl_ms: Some(600_000),
        ..SendRequest::new(bob.address.clone(), "")
    };
    call_send(&mut simulation, &alice, request).unwrap();
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(BOB_NODE);
    let mut padding = (free_count..MAX_CLAIM_COUNT).map(|index| (index as u128).to_be_bytes());
    simulation.set_frame_filter(move |sender, _, frame| {
        if let Frame::Session(SessionFrame::Report { reports, .. }) = frame
            && let Some(&claim) = reports[0].entry.claims.first()
            && sender == BOB_NODE
        {
            reports[0]
                .entry
                .claims
                .extend(padding.by_ref().map(|digest| LoggedClaim { digest, ..claim }));
        }
        FrameAction::Deliver
    });
    workload(&mut simulation, &alice, &bob);
    simulation.run_for(10 * SETTLE_TIME);

    restore_node(&mut simulation, &bob, &backup);
    simulation.run_for(4 * SETTLE_TIME);

    let offered =
        poll_inbox(&mut simulation, &mut PollRequest { queue, ..create_consumer("orders", 1) });
    let dead_letter_count = list_dead_letters(&mut simulation, 1).len();
    assert_eq!(offered.len() + dead_letter_count, 1);
    dead_letter_count
}

fn open_keyed_tasks(
    simulation: &mut Simulation,
    (requester, worker): (&Agent, &Agent),
    keys: std::ops::Range<usize>,
    retry: bool,
) -> Vec<Option<FailureReason>> {
    let items = keys.map(|key| {
        let request = OpenTaskRequest {
            idempotency_key: Some(key.to_string()),
            timeout_ms: Some(3_600_000),
            retry,
            ..OpenTaskRequest::new(worker.address.clone(), "")
        };
        ForAgent { agent: requester.name.clone(), request }
    });
    let results: BatchResults<TaskChange> =
        simulation.call_node(requester.node, TasksCommand::Open(items.collect()));
    simulation.run_for(10 * SETTLE_TIME);
    results.into_iter().map(|result| result.unwrap().task.reason).collect()
}

#[track_caller]
fn poll_and_settle(
    simulation: &mut Simulation,
    consumer: &mut PollRequest,
    settlement: Settlement,
) {
    let messages =
        Vec::from_iter(poll_inbox(simulation, consumer).iter().map(|message| message.key()));
    assert_eq!(messages.len(), consumer.max_in_flight);
    let request = SettleRequest { consumer: consumer.consumer.clone(), messages };
    simulation.submit_command(1, InboxCommand::Settle { settlement, request });
    simulation.run_for(4 * SETTLE_TIME);
}

#[test]
fn releases_take_a_bounded_share_of_the_session_log() {
    let dead_letter_count = count_dead_letters_after(7000, |simulation, alice, bob| {
        let consumer = &mut create_consumer("releasing", 100);
        for _ in 0..4 {
            send_burst(simulation, alice, &SendRequest::new(bob.address.clone(), ""), 100);
            simulation.run_for(SETTLE_TIME);
            (0..8).for_each(|_| poll_and_settle(simulation, consumer, Settlement::Release));
            poll_and_settle(simulation, consumer, Settlement::Acknowledge);
        }
    });
    assert_eq!(dead_letter_count, 0);
}

#[test]
fn keyed_tasks_take_a_bounded_share_of_the_session_log() {
    let dead_letter_count = count_dead_letters_after(1100, |simulation, alice, bob| {
        open_keyed_tasks(simulation, (bob, alice), 0..1200, false);
    });
    assert_eq!(dead_letter_count, 0);
}

#[test]
fn markers_of_failures_displace_no_claims() {
    let dead_letter_count = count_dead_letters_after(100, |simulation, _, bob| {
        let address = zoweave_client::types::Address::new(AgentId::MAX, "hub0");
        send_burst(simulation, bob, &SendRequest::new(address, ""), 200);
    });
    assert_eq!(dead_letter_count, 0, "bug 14.3: markers of failures fail unclaimed mail");
}

#[test]
fn retry_of_an_erased_task_beyond_the_marker_quota_fails() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let backup = simulation.take_backup(ALICE_NODE);
    open_keyed_tasks(&mut simulation, (&alice, &bob), 0..1100, false);
    restore_node(&mut simulation, &alice, &backup);

    let reasons = open_keyed_tasks(&mut simulation, (&alice, &bob), 1099..1100, true);
    assert_eq!(reasons, [Some(FailureReason::Restored)]);
}

#[test]
fn message_can_be_released_again_after_a_restore() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = simulation.send_message(&alice, &bob, "released");
    simulation.run_for(SETTLE_TIME);
    poll_and_settle(&mut simulation, &mut create_consumer("first", 1), Settlement::Release);
    let backup = simulation.take_backup(BOB_NODE);
    let reply = simulation.send_message(&bob, &alice, "makes the backup stale");
    simulation.assert_delivered(reply);
    restore_node(&mut simulation, &bob, &backup);
    simulation.run_for(4 * SETTLE_TIME);

    poll_and_settle(&mut simulation, &mut create_consumer("second", 1), Settlement::Release);
    let later_backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);

    for backup in [later_backup, backup] {
        restore_node(&mut simulation, &bob, &backup);
        simulation.run_for(4 * SETTLE_TIME);
        assert_eq!(list_handled_payloads(&simulation, 1), ["released"]);
    }
}

#[test]
fn withdrawal_survives_a_restart_of_its_sender() {
    for stop_kind in [StopKind::Graceful, StopKind::Kill] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let message =
            call_send(&mut simulation, &alice, SendRequest::new(bob.address, "")).unwrap();
        simulation.run_for(4 * SETTLE_TIME);
        assert_eq!(simulation.get_queue_sizes(1).inbox_message_count, 1);
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            matches!(frame, Frame::Session(SessionFrame::ConfirmVersions(_)))
        });
        simulation.call_node::<Vec<Outcome>>(0, OutboxCommand::Cancel(message.key()));

        simulation.stop_host(ALICE_NODE, stop_kind);
        simulation.clear_frame_filter();
        simulation.start_host(ALICE_NODE);
        simulation.run_for(Duration::from_secs(30));

        assert_eq!(simulation.get_queue_sizes(1).inbox_message_count, 0);
    }
}

#[test]
fn cancellation_of_a_detached_agent_is_logged_at_its_next_attach() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.isolate_host(ALICE_NODE);
    simulation.start_host(ALICE_NODE);
    let message =
        call_send(&mut simulation, &alice, SendRequest::new(bob.address.clone(), "canceled"))
            .unwrap();
    let backup = simulation.take_backup(ALICE_NODE);
    let outcomes: Vec<Outcome> = simulation.call_node(0, OutboxCommand::Cancel(message.key()));
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.heal_partitions();
    simulation.start_host(ALICE_NODE);
    let replacement = simulation.send_message(&alice, &bob, "replacement");
    simulation.assert_delivered(replacement);

    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(10 * SETTLE_TIME);

    assert_eq!(list_handled_payloads(&simulation, 1), ["replacement"]);
    assert_eq!(
        get_message_info(&mut simulation, &alice, &message).outcome.failure,
        outcomes[0].failure
    );
}

/// Restores a backup with a 7-day message that was accepted after downtime, before any hub contact.
/// `lookup_action` decides whether the lost state transmits it. Returns its failure.
fn restore_long_lived_message(lookup_action: FrameAction, cancels_other: bool) -> Option<Failure> {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(Duration::from_mins(10));
    simulation.isolate_host(ALICE_NODE);
    simulation.start_host(ALICE_NODE);
    let request =
        SendRequest { ttl_ms: Some(7 * 86_400_000), ..SendRequest::new(bob.address, "order") };
    let message = call_send(&mut simulation, &alice, request.clone()).unwrap();
    let backup = simulation.take_backup(ALICE_NODE);
    if cancels_other {
        let other = call_send(&mut simulation, &alice, request).unwrap();
        simulation.call_node::<Vec<Outcome>>(0, OutboxCommand::Cancel(other.key()));
    }
    simulation.filter_frames(lookup_action, |sender, _, frame| {
        sender == ALICE_NODE && matches!(frame, Frame::Lookup(_))
    });
    simulation.heal_partitions();
    simulation.wait_for_state(&alice, AgentState::Attached);
    simulation.run_for(4 * SETTLE_TIME);
    let address = zoweave_client::types::Address::new(AgentId::MAX, "hub0");
    let other =
        call_send(&mut simulation, &alice, SendRequest::new(address, "makes the backup stale"))
            .unwrap();
    simulation.submit_command(0, OutboxCommand::Cancel(other.key()));
    simulation.run_for(4 * SETTLE_TIME);
    simulation.clear_frame_filter();

    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(10 * SETTLE_TIME);

    let outcome = get_message_info(&mut simulation, &alice, &message).outcome;
    assert!(outcome.is_final());
    assert!(list_handled_payloads(&simulation, 1).len() <= 1);
    outcome.failure
}

#[test]
fn restore_fails_no_message_whose_expiry_a_lost_state_has_verified() {
    assert_eq!(restore_long_lived_message(FrameAction::Deliver, false), None);
}

#[test]
fn restore_fails_no_message_whose_expiry_no_state_has_verified() {
    assert_eq!(restore_long_lived_message(FrameAction::Drop, false), None);
}

#[test]
#[should_panic(expected = "bug 14.8: a restore fails an untransmitted message")]
fn restore_fails_no_unverified_message_because_another_was_canceled() {
    let failure = restore_long_lived_message(FrameAction::Drop, true);
    assert_eq!(failure, None, "bug 14.8: a restore fails an untransmitted message");
}

#[test]
fn retry_after_downtime_leaves_the_earlier_outcome_unchanged() {
    let (mut simulation, alice, bob) = start_pair();
    let request = SendRequest {
        idempotency_key: Some("key".into()),
        ttl_ms: Some(60_000),
        ..SendRequest::new(bob.address, "once")
    };
    let first = call_send(&mut simulation, &alice, request.clone()).unwrap();
    simulation.run_for(4 * SETTLE_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(Duration::from_mins(15));
    simulation.start_host(ALICE_NODE);

    let retry = call_send(&mut simulation, &alice, SendRequest { retry: true, ..request }).unwrap();

    let reasons = [first, retry].map(|outcome| {
        get_message_info(&mut simulation, &alice, &outcome)
            .outcome
            .failure
            .map(|failure| failure.reason)
    });
    assert_eq!(reasons, [None, Some(FailureReason::OutcomeUnknown)]);
}

#[test]
fn canceled_message_with_an_unverified_expiry_is_not_sent_after_a_restore() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(Duration::from_mins(10));
    simulation.isolate_host(ALICE_NODE);
    simulation.start_host(ALICE_NODE);
    let request =
        SendRequest { ttl_ms: Some(7 * 86_400_000), ..SendRequest::new(bob.address, "canceled") };
    let message = call_send(&mut simulation, &alice, request).unwrap();
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.call_node::<Vec<Outcome>>(0, OutboxCommand::Cancel(message.key()));
    simulation.heal_partitions();
    simulation.wait_for_state(&alice, AgentState::Attached);
    simulation.run_for(4 * SETTLE_TIME);

    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(10 * SETTLE_TIME);

    assert!(get_message_info(&mut simulation, &alice, &message).outcome.failure.is_some());
    assert_eq!(list_handled_payloads(&simulation, 1), [""; 0]);
}

#[test]
fn release_of_a_detached_agent_counts_only_if_no_recovery_follows() {
    for is_stale in [false, true] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let message = simulation.send_message(&alice, &bob, "released");
        simulation.run_for(SETTLE_TIME);
        let mut consumer = PollRequest { lease_ms: 600_000, ..create_consumer("closing", 1) };
        assert_eq!(poll_inbox(&mut simulation, &mut consumer).len(), 1);
        let claimed_backup = simulation.take_backup(BOB_NODE);
        if is_stale {
            let reply = simulation.send_message(&bob, &alice, "makes the first backup stale");
            simulation.assert_delivered(reply);
        }
        simulation.isolate_host(BOB_NODE);
        simulation.restore_host(BOB_NODE, &claimed_backup);
        poll_inbox(&mut simulation, &mut PollRequest { close: true, ..consumer });
        simulation.heal_partitions();
        simulation.wait_for_state(&bob, AgentState::Attached);
        simulation.run_for(4 * SETTLE_TIME);
        let backup = simulation.take_backup(BOB_NODE);
        let reply = simulation.send_message(&bob, &alice, "makes the second backup stale");
        simulation.assert_delivered(reply);

        restore_node(&mut simulation, &bob, &backup);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

        let reason = simulation.wait_for_outcome(message).failure.map(|failure| failure.reason);
        assert_eq!(reason, is_stale.then_some(FailureReason::OutcomeUnknown));
    }
}

#[test]
fn release_whose_claim_was_not_logged_lets_no_two_backups_process_a_message() {
    let (mut simulation, alice, bob) = start_pair();
    let earlier_backup = simulation.take_backup(BOB_NODE);
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == BOB_NODE && matches!(frame, Frame::Session(SessionFrame::Report { .. }))
    });
    let message = simulation.send_message(&alice, &bob, "once");
    simulation.run_for(SETTLE_TIME / 5);
    simulation.clear_frame_filter();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.run_for(4 * SETTLE_TIME);
    assert_eq!(simulation.history().count_handler_runs(message), 0);
    let released_backup = simulation.take_backup(BOB_NODE);

    for backup in [earlier_backup, released_backup] {
        restore_node(&mut simulation, &bob, &backup);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        simulation.run_for(20 * SETTLE_TIME);
    }

    assert!(simulation.history().count_handler_runs(message) <= 1, "the handler ran twice");
    simulation.check_promises().unwrap();
}
