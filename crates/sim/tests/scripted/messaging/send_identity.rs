//! The sender's statements, and no clock of the recipient, decide whether a used id is a new message.

use zoweave_client::types::{AgentState, MessageState, Settlement, UpdateTaskRequest};
use zoweave_protocol::TaskState;
use zoweave_protocol::session_log::{ClaimPosition, LoggedClaim, MAX_CLAIM_COUNT};
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{Backup, ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, settle_message};
use super::tasks::start_task;
use super::*;

const TTL: Duration = Duration::from_mins(11);
const SECOND: Duration = Duration::from_secs(1);
const DAY_MS: i64 = 86_400_000;

fn build_request(recipient: &Agent, payload: &str) -> SendRequest {
    let (idempotency_key, ttl_ms) = (Some("key".into()), Some(TTL.as_millis() as u64));
    SendRequest { idempotency_key, ttl_ms, ..SendRequest::new(recipient.address.clone(), payload) }
}

fn build_retry(recipient: &Agent, payload: &str) -> SendRequest {
    SendRequest { retry: true, ..build_request(recipient, payload) }
}

/// Returns the reason of the failure, or `None` for `delivered`.
#[track_caller]
fn send_until_final(
    simulation: &mut Simulation,
    sender: &Agent,
    request: SendRequest,
) -> Option<FailureReason> {
    let outcome = call_send(simulation, sender, request).unwrap();
    simulation.run_for(3 * SECOND);
    let outcome = get_message_info(simulation, sender, &outcome).outcome;
    assert!(outcome.is_final());
    outcome.failure.map(|failure| failure.reason)
}

pub(super) fn restore_node(simulation: &mut Simulation, agent: &Agent, backup: &Backup) {
    simulation.restore_host(Host::Node(agent.node), backup);
    simulation.wait_for_state(agent, AgentState::Attached);
}

/// Stops all hosts, and starts them when their clocks are `offset_ms` ahead.
fn restart_after_downtime(simulation: &mut Simulation, offset_ms: i64) {
    for host in Vec::from_iter(simulation.hosts()).into_iter().rev() {
        simulation.stop_host(host, StopKind::Graceful);
        simulation.set_clock_offset(host, offset_ms);
    }
    simulation.start_stopped_hosts();
    simulation.run_for(10 * SECOND);
}

/// Makes the next claims of `node` overflow its session log entry, so that a watermark replaces them.
pub(super) fn overflow_session_log(simulation: &mut Simulation, node: Host) {
    simulation.set_frame_filter(move |sender, _, frame| {
        if let Frame::Session(SessionFrame::Report { reports, .. }) = frame
            && let [claim] = reports[0].entry.claims[..]
            && sender == node
        {
            let digests =
                (0..=MAX_CLAIM_COUNT as u128).map(|index| (u128::MAX - index).to_be_bytes());
            reports[0].entry.claims.extend(digests.map(|digest| LoggedClaim { digest, ..claim }));
        }
        FrameAction::Deliver
    });
}

#[test]
fn expired_key_is_new_whatever_the_recipients_clock_reads() {
    for (offset_ms, payload) in [(-60_000, "first"), (-60_000, "second"), (60_000, "first")] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_clock_offset(BOB_NODE, offset_ms);
        assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "first")), None);
        simulation.run_for(TTL);

        assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, payload)), None);
        assert_eq!(list_handled_payloads(&simulation, 1), ["first", payload]);
    }
}

#[test]
fn expired_key_is_new_after_the_senders_clock_was_set_back() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_clock_offset(ALICE_NODE, 240_000);
    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "job")), None);
    simulation.set_clock_offset(ALICE_NODE, 0);
    simulation.run_for(TTL + 300 * SECOND);
    simulation.set_clock_offset(ALICE_NODE, -120_000);
    simulation.set_clock_offset(BOB_NODE, -120_000);

    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "job")), None);
    assert_eq!(list_handled_payloads(&simulation, 1), ["job", "job"]);
}

#[test]
fn same_key_and_content_before_the_first_expiry_is_a_duplicate_with_or_without_retry() {
    for (retry, offset_ms) in [(false, 0), (true, 0), (false, 50_000), (true, 50_000)] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_clock_offset(BOB_NODE, offset_ms);
        let backup = simulation.take_backup(ALICE_NODE);
        assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "once")), None);
        simulation.run_for(TTL - 30 * SECOND);
        restore_node(&mut simulation, &alice, &backup);

        let request = SendRequest { retry, ..build_request(&bob, "once") };
        assert_eq!(send_until_final(&mut simulation, &alice, request), None);
        assert_eq!(list_handled_payloads(&simulation, 1), ["once"], "{retry}, {offset_ms}");
    }
}

#[test]
fn timely_retry_that_arrives_after_the_first_expiry_runs_no_handler() {
    // After the longer delay, the recipient has deleted the first message's record.
    for (delay, expected) in [(60, None), (500, Some(FailureReason::SenderRestored))] {
        let (mut simulation, alice, bob) = start_pair();
        let backup = simulation.take_backup(ALICE_NODE);
        assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "once")), None);
        simulation.run_for(TTL - 30 * SECOND);
        simulation.isolate_host(BOB_NODE);
        restore_node(&mut simulation, &alice, &backup);
        let retry = call_send(&mut simulation, &alice, build_retry(&bob, "once")).unwrap();

        simulation.run_for(delay * SECOND);
        simulation.heal_partitions();
        simulation.run_for(60 * SECOND);

        assert_eq!(list_handled_payloads(&simulation, 1), ["once"]);
        let outcome = get_message_info(&mut simulation, &alice, &retry).outcome;
        assert!(outcome.is_final());
        assert_eq!(outcome.failure.map(|failure| failure.reason), expected);
    }
}

#[test]
fn retry_after_message_ttl_and_both_restores_runs_no_handler() {
    let mut simulation = Simulation::new(Options::default());
    simulation.node_config_mut(0).settings.message_ttl = 3 * SECOND;
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let backups = [ALICE_NODE, BOB_NODE].map(|node| simulation.take_backup(node));
    overflow_session_log(&mut simulation, BOB_NODE);
    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "once")), None);
    simulation.clear_frame_filter();
    restore_node(&mut simulation, &bob, &backups[1]);
    restore_node(&mut simulation, &alice, &backups[0]);
    simulation.restart_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(10 * SECOND);

    let reason = send_until_final(&mut simulation, &alice, build_retry(&bob, "once"));
    assert_eq!(reason, Some(FailureReason::OutcomeUnknown));
    assert_eq!(list_handled_payloads(&simulation, 1), ["once"]);
}

#[test]
fn used_key_with_other_content_fails_after_the_senders_restore() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(ALICE_NODE);
    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "apples")), None);
    restore_node(&mut simulation, &alice, &backup);

    let reason = send_until_final(&mut simulation, &alice, build_request(&bob, "pears"));
    assert_eq!(reason, Some(FailureReason::SenderRestored));
    assert_eq!(list_handled_payloads(&simulation, 1), ["apples"]);
}

#[test]
fn used_key_with_a_slash_appended_to_the_payload_is_a_conflict() {
    let (mut simulation, alice, bob) = start_pair();
    call_send(&mut simulation, &alice, build_request(&bob, "data")).unwrap();
    let error = call_send(&mut simulation, &alice, build_request(&bob, "data/")).unwrap_err();
    assert_eq!(error.code, ErrorCode::IdempotencyConflict);
}

#[test]
fn retry_with_a_key_that_expired_during_downtime_is_not_reported_as_delivered() {
    let cases: [(_, _, &[&str]); 2] = [
        ("first", Some(FailureReason::OutcomeUnknown), &["first"]),
        ("second", None, &["first", "second"]),
    ];
    for (payload, expected_reason, expected_payloads) in cases {
        let (mut simulation, alice, bob) = start_pair();
        assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "first")), None);
        simulation.stop_host(ALICE_NODE, StopKind::Graceful);
        simulation.run_for(TTL);
        simulation.start_host(ALICE_NODE);

        assert_eq!(
            send_until_final(&mut simulation, &alice, build_retry(&bob, payload)),
            expected_reason
        );
        assert_eq!(list_handled_payloads(&simulation, 1), expected_payloads);
    }
}

/// Returns the failure of a message with `ttl` that waited during the restore of a busy recipient.
fn send_during_restore_with_horizon(ttl: Duration) -> Option<Failure> {
    send_during_restore(ttl, overflow_session_log)
}

fn send_during_restore(ttl: Duration, set_filter: fn(&mut Simulation, Host)) -> Option<Failure> {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(BOB_NODE);
    set_filter(&mut simulation, BOB_NODE);
    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "earlier")), None);
    simulation.clear_frame_filter();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let ttl_ms = Some(ttl.as_millis() as u64);
    let request = SendRequest { ttl_ms, ..SendRequest::new(bob.address.clone(), "waiting") };
    let waiting = call_send(&mut simulation, &alice, request).unwrap();
    simulation.run_for(SETTLE_TIME);
    restore_node(&mut simulation, &bob, &backup);
    simulation.run_for(3 * SECOND);
    let outcome = get_message_info(&mut simulation, &alice, &waiting).outcome;
    assert!(outcome.is_final());
    outcome.failure
}

#[test]
fn horizon_of_an_agent_that_never_rotated_fails_no_mail_that_expires_later() {
    assert_eq!(send_during_restore_with_horizon(TTL), None);
}

#[test]
fn horizon_fails_no_unclaimed_mail_that_expires_earlier() {
    let failure = send_during_restore_with_horizon(TTL / 2);
    assert_eq!(failure, None, "bug 2.7: unclaimed mail that expires before the horizon fails");
}

#[test]
#[should_panic(expected = "bug 2.7: a dropped watermark fails unclaimed mail")]
fn entry_with_too_many_streams_fails_no_unclaimed_mail() {
    let failure = send_during_restore(TTL / 2, |simulation, node| {
        simulation.set_frame_filter(move |sender, _, frame| {
            if let Frame::Session(SessionFrame::Report { reports, .. }) = frame
                && let [claim @ LoggedClaim { position: Some(position), .. }] =
                    reports[0].entry.claims[..]
                && sender == node
            {
                let streams = (0..=2 * MAX_CLAIM_COUNT as u64).map(u64::to_be_bytes);
                let positions = streams.map(|stream| Some(ClaimPosition { stream, ..position }));
                reports[0]
                    .entry
                    .claims
                    .extend(positions.map(|position| LoggedClaim { position, ..claim }));
            }
            FrameAction::Deliver
        })
    });
    assert_eq!(failure, None, "bug 2.7: a dropped watermark fails unclaimed mail");
}

#[test]
fn watermark_covers_a_shorter_lived_repetition_without_retry() {
    let (mut simulation, alice, bob) = start_pair();
    let backups = [ALICE_NODE, BOB_NODE].map(|node| simulation.take_backup(node));
    overflow_session_log(&mut simulation, BOB_NODE);
    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "once")), None);
    simulation.clear_frame_filter();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    restore_node(&mut simulation, &alice, &backups[0]);
    let request =
        SendRequest { ttl_ms: Some(TTL.as_millis() as u64 / 2), ..build_request(&bob, "once") };
    let repetition = call_send(&mut simulation, &alice, request).unwrap();
    simulation.run_for(SETTLE_TIME);

    restore_node(&mut simulation, &bob, &backups[1]);
    simulation.run_for(3 * SECOND);

    assert!(get_message_info(&mut simulation, &alice, &repetition).outcome.is_final());
    assert_eq!(list_handled_payloads(&simulation, 1), ["once"]);
}

#[test]
fn imported_claim_does_not_fail_a_later_message_with_its_key() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(BOB_NODE);
    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "first")), None);
    restore_node(&mut simulation, &bob, &backup);
    simulation.run_for(TTL);

    assert_eq!(send_until_final(&mut simulation, &alice, build_request(&bob, "second")), None);
    assert_eq!(list_handled_payloads(&simulation, 1), ["first", "second"]);
}

#[test]
fn reused_key_replaces_no_dead_letter() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let consumer = &mut create_consumer("rejecting", 1);
    for payload in ["first", "second"] {
        call_send(&mut simulation, &alice, build_request(&bob, payload)).unwrap();
        simulation.run_for(SETTLE_TIME);
        let message = poll_inbox(&mut simulation, consumer).remove(0);
        settle_message(&mut simulation, consumer, Settlement::Reject, &message);
        simulation.run_for(TTL);
    }
    let dead_letters = list_dead_letters(&mut simulation, 1);
    assert_eq!(dead_letters.len(), 2);

    simulation
        .submit_command(1, InboxCommand::DeleteDeadLetters(vec![dead_letters[0].message.key()]));
    assert_eq!(list_dead_letters(&mut simulation, 1), dead_letters[1..]);
}

#[test]
fn reused_key_replaces_no_result_of_another_task() {
    let mut simulation = Simulation::new(Options::default());
    simulation.node_config_mut(0).settings.message_ttl = TTL;
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let tasks = [("first", TTL), ("second", SECOND)].map(|(payload, delay)| {
        let task = start_task(&mut simulation, &alice, &bob);
        let request = UpdateTaskRequest {
            state: Some(TaskState::Completed),
            payload: payload.into(),
            idempotency_key: Some("result".into()),
            ..Default::default()
        };
        let update = zoweave_client::types::TaskUpdate { agent: bob.name.clone(), task, request };
        simulation.submit_command(1, zoweave_node::command::TasksCommand::Update(vec![update]));
        simulation.run_for(delay);
        (task, payload)
    });

    for (task, expected) in tasks {
        let result = simulation.get_task_details(&alice, task, Duration::ZERO).unwrap().result;
        assert_eq!(result.unwrap().payload.as_text(), Some(expected));
    }
}

#[test]
fn reused_key_does_not_inherit_the_ordinal_of_an_expired_message() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    call_send(&mut simulation, &alice, build_request(&bob, "expired")).unwrap();
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.run_for(2 * TTL);
    simulation.start_host(BOB_NODE);

    send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.run_for(3 * SECOND);
    call_send(&mut simulation, &alice, build_request(&bob, "2")).unwrap();
    simulation.run_for(3 * SECOND);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(3 * SECOND);

    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2"]);
}

#[test]
fn reused_key_gets_neither_the_outcome_nor_the_reply_of_a_handler_that_still_runs() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let consumer = &mut create_consumer("slow", 2);
    consumer.lease_ms = 3_600_000;
    call_send(&mut simulation, &alice, build_request(&bob, "first")).unwrap();
    simulation.run_for(SETTLE_TIME);
    let first = poll_inbox(&mut simulation, consumer).remove(0);
    simulation.run_for(2 * TTL);
    let outcome = call_send(&mut simulation, &alice, build_request(&bob, "second")).unwrap();
    simulation.send_message(&alice, &bob, "successor");
    simulation.run_for(SETTLE_TIME);

    let reply = SendRequest {
        reply_to: Some(first.id),
        ..SendRequest::new(alice.address.clone(), "reply")
    };
    call_send(&mut simulation, &bob, reply.clone()).unwrap();
    settle_message(&mut simulation, consumer, Settlement::Acknowledge, &first);
    simulation.run_for(10 * SECOND);
    assert_eq!(
        get_message_info(&mut simulation, &alice, &outcome).outcome.state,
        MessageState::Pending
    );
    assert_eq!(consumers::poll_payloads(&mut simulation, consumer), "secondsuccessor");
    call_send(&mut simulation, &bob, reply).unwrap();
    // A repeated acknowledgement of the first message does not settle the second.
    settle_message(&mut simulation, consumer, Settlement::Acknowledge, &first);
    simulation.run_for(SETTLE_TIME);

    assert_eq!(
        get_message_info(&mut simulation, &alice, &outcome).outcome.state,
        MessageState::Pending
    );
    let replies = simulation.history().list_handled_messages(0);
    assert_eq!(Vec::from_iter(replies.iter().map(|reply| reply.reply_to)), [None, Some(first.id)]);
}

#[test]
fn backup_with_an_expiry_that_was_lowered_runs_no_handler_once_hubs_accept_it() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.isolate_host(ALICE_NODE);
    simulation.set_clock_offset(ALICE_NODE, 7 * DAY_MS + DAY_MS / 24);
    let message = call_send(&mut simulation, &alice, build_request(&bob, "once")).unwrap();
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.set_clock_offset(ALICE_NODE, 0);
    simulation.heal_partitions();
    simulation.run_for(2 * TTL);
    assert_eq!(list_handled_payloads(&simulation, 1), ["once"]);
    restart_after_downtime(&mut simulation, DAY_MS / 12);

    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(3 * SECOND);

    assert_eq!(list_handled_payloads(&simulation, 1), ["once"]);
    let expected = Failure { reason: FailureReason::Restored, may_have_been_processed: true };
    assert_eq!(get_message_info(&mut simulation, &alice, &message).outcome.failure, Some(expected));
}

#[test]
fn receipt_of_the_first_send_does_not_finish_a_retry_whose_copy_is_in_transit() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    call_send(&mut simulation, &alice, build_request(&bob, "once")).unwrap();
    simulation.run_for(TTL / 2);
    // The restart loses the receipt token, so the receipt is sealed.
    simulation.restart_host(BOB_NODE, StopKind::Graceful);
    restore_node(&mut simulation, &alice, &backup);
    hold_transfers(&mut simulation, BOB_NODE);
    let retry = call_send(&mut simulation, &alice, build_retry(&bob, "once")).unwrap();
    simulation.run_for(SETTLE_TIME);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SECOND);
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.clear_frame_filter();

    simulation.run_for(TTL / 2 + 10 * SECOND);
    simulation.start_host(BOB_NODE);
    simulation.restart_consumer(1);
    simulation.run_for(3 * SECOND);

    assert_eq!(list_handled_payloads(&simulation, 1), ["once"]);
    assert_eq!(
        get_message_info(&mut simulation, &alice, &retry).outcome.state,
        MessageState::Delivered
    );
}

#[test]
fn reused_key_waits_for_a_retried_dead_letter_instead_of_getting_its_reason() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    call_send(&mut simulation, &alice, build_request(&bob, "first")).unwrap();
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("rejecting", 1);
    let first = poll_inbox(&mut simulation, consumer).remove(0);
    settle_message(&mut simulation, consumer, Settlement::Reject, &first);
    simulation.run_for(TTL);
    simulation.submit_command(1, InboxCommand::RetryDeadLetters(vec![first.key()]));

    call_send(&mut simulation, &alice, build_request(&bob, "second")).unwrap();
    simulation.run_for(SECOND);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(10 * SECOND);

    assert_eq!(list_handled_payloads(&simulation, 1), ["first", "second"]);
}

/// Members without space replace other claims by watermarks than the primary, and one of them takes over.
#[test]
fn members_that_have_dropped_different_claims_let_no_handler_run_twice() {
    const MESSAGE_COUNT: usize = 3000;
    for full_hubs in [&[0, 2, 3, 4, 5][..], &[2, 3]] {
        let (mut simulation, alice, bob) = start_pair();
        let backup = simulation.take_backup(BOB_NODE);
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let messages = send_numbered(&mut simulation, &alice, &bob, MESSAGE_COUNT);
        simulation.run_for(5 * SECOND);
        let full_inbox = simulation.take_backup(BOB_NODE);
        simulation.stop_host(ALICE_NODE, StopKind::Kill);
        full_hubs.iter().for_each(|&hub| simulation.set_disk_full(Host::Hub(hub), true));
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        simulation.run_for(10 * SECOND);
        assert_eq!(list_handled_payloads(&simulation, 1).len(), MESSAGE_COUNT, "{full_hubs:?}");
        full_hubs.iter().for_each(|&hub| simulation.set_disk_full(Host::Hub(hub), false));

        let watermark_count = Rc::new(Cell::new(0));
        let shared_count = watermark_count.clone();
        simulation.set_frame_filter(move |_, _, frame| {
            if let Frame::Session(SessionFrame::LoginReplies(_)) = frame {
                let count = format!("{frame:?}").matches("Watermark").count();
                shared_count.update(|sum| sum + count);
            }
            FrameAction::Deliver
        });
        for backup in [full_inbox, backup] {
            simulation.stop_host(BOB_NODE, StopKind::Kill);
            simulation.restore_disk(BOB_HUB, &Backup::default());
            simulation.run_for(5 * SECOND);
            simulation.start_host(BOB_HUB);
            restore_node(&mut simulation, &bob, &backup);
            simulation.run_for(10 * SECOND);
        }
        simulation.start_host(ALICE_NODE);
        messages.iter().for_each(|message| _ = simulation.wait_for_outcome(*message));

        assert!(watermark_count.get() > 0, "{full_hubs:?}");
        assert_eq!(list_handled_payloads(&simulation, 1).len(), MESSAGE_COUNT, "{full_hubs:?}");
        simulation.check_promises().unwrap();
    }
}
