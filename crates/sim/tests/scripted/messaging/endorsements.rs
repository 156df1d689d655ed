//! A restored sender endorses the plain messages that it has lost, and that had waited for a second.

use std::cell::Cell;
use std::rc::Rc;

use zoweave_client::types::{
    AgentState, EventData, MessageKey, OutcomesRequest, RotateRequest, WaitCondition,
};
use zoweave_node::keyring::{JournalEntry, KeyringStorage};
use zoweave_protocol::RotationSecret;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{Backup, ConsumerMode, Observation, StopKind};

use super::restored_senders::{
    HOLDERS, Holder, REPORT_TIME, count_stored_bodies, list_unverified_payloads, start_holding,
};
use super::send_identity::restore_node;
use super::*;
use crate::identity::moves::move_agent;

/// The promised second, and the transmission before it.
pub(super) const WAIT_TIME: Duration = Duration::from_millis(1200);

pub(super) fn resume_consumer(simulation: &mut Simulation) {
    simulation.start_stopped_hosts();
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(REPORT_TIME);
}

/// Returns the pair, three messages that `holder` has had for a second, and a backup from before them.
fn start_waiting(holder: Holder) -> (Simulation, Agent, Agent, Vec<MessageIndex>, Backup) {
    let (mut simulation, alice, bob) = start_holding(holder);
    let backup = simulation.take_backup(ALICE_NODE);
    let messages = send_numbered(&mut simulation, &alice, &bob, 3);
    simulation.run_for(WAIT_TIME);
    (simulation, alice, bob, messages, backup)
}

/// Counts the pages that alice's node reports, and the deletions.
fn count_pages(simulation: &mut Simulation) -> Rc<Cell<[usize; 2]>> {
    let counts = Rc::new(Cell::new([0; 2]));
    let shared_counts = counts.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Session(SessionFrame::Report { reports, .. }) = frame {
            for changes in reports.iter().map(|report| &report.entry.send_records) {
                shared_counts.update(|[added, deleted]| {
                    [added + changes.pages.len(), deleted + changes.deleted_numbers.len()]
                });
            }
        }
        FrameAction::Deliver
    });
    counts
}

#[test]
fn lost_messages_are_delivered_between_the_saved_and_the_later_ones() {
    for (holder, is_backup_empty) in
        HOLDERS.into_iter().flat_map(|holder| [(holder, false), (holder, true)])
    {
        let (mut simulation, alice, bob) = start_holding(holder);
        let mut messages = vec![simulation.send_message(&alice, &bob, "saved")];
        simulation.run_for(SETTLE_TIME);
        let backup =
            if is_backup_empty { Backup::default() } else { simulation.take_backup(ALICE_NODE) };
        messages.extend(send_numbered(&mut simulation, &alice, &bob, 300));
        simulation.run_for(WAIT_TIME);

        simulation.restore_host(ALICE_NODE, &backup);
        if is_backup_empty {
            simulation.wait_for_state(&alice, AgentState::Attached);
        }
        messages.push(simulation.send_message(&alice, &bob, "later"));
        simulation.run_for(REPORT_TIME);
        resume_consumer(&mut simulation);

        messages.iter().for_each(|message| simulation.assert_delivered(*message));
        let lost_payloads = (0..300).map(|number| number.to_string());
        let expected = ["saved".into()].into_iter().chain(lost_payloads).chain(["later".into()]);
        assert_eq!(list_handled_payloads(&simulation, 1), Vec::<String>::from_iter(expected));
        assert_eq!(
            (list_dead_letters(&mut simulation, 1), count_stored_bodies(&mut simulation)),
            (vec![], 0)
        );
        simulation.check_promises().unwrap();
    }
}

#[test]
fn lost_messages_need_their_records() {
    assert_rule_is_needed(Rule::WaitingSendIsRecorded, || {
        let (mut simulation, alice, _, _, backup) = start_waiting(Holder::Mailbox);
        restore_node(&mut simulation, &alice, &backup);
        resume_consumer(&mut simulation);
        list_handled_payloads(&simulation, 1) == ["0", "1", "2"]
    });
}

#[test]
fn prompt_mail_gets_no_record_and_finished_mail_loses_it() {
    let (mut simulation, alice, bob) = start_pair();
    let counts = count_pages(&mut simulation);
    for expected in [[0, 0], [1, 1]] {
        let message = simulation.send_message(&alice, &bob, "prompt");
        simulation.assert_delivered(message);
        simulation.run_for(REPORT_TIME);
        assert_eq!(counts.get(), expected);

        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(WAIT_TIME);
        resume_consumer(&mut simulation);
    }
}

#[test]
fn graceful_stop_records_the_messages_that_have_just_left() {
    let (mut simulation, alice, bob) = start_holding(Holder::Mailbox);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.send_message(&alice, &bob, "recent");
    simulation.run_for(Duration::from_millis(300));
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);

    restore_node(&mut simulation, &alice, &backup);
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), ["recent"]);
}

#[test]
fn lost_messages_outlast_rotations_restarts_a_move_and_a_second_restore() {
    for holder in HOLDERS {
        let (mut simulation, alice, _, messages, backup) = start_waiting(holder);
        simulation.rotate_agent(&alice, RotateRequest::default());
        restore_node(&mut simulation, &alice, &backup);
        simulation.restart_host(ALICE_NODE, StopKind::Kill);
        simulation.wait_for_state(&alice, AgentState::Attached);
        move_agent(&mut simulation, &alice, 2);
        simulation.run_for(REPORT_TIME);
        restore_node(&mut simulation, &alice, &backup);
        resume_consumer(&mut simulation);

        assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2"], "{holder:?}");
        assert_eq!(query_failure(&mut simulation, &alice, messages[2]), None);
    }
}

/// Asks the node again, since the simulated application keeps the first final outcome.
fn query_failure(
    simulation: &mut Simulation,
    sender: &Agent,
    message: MessageIndex,
) -> Option<Failure> {
    let key = MessageKey {
        agent: sender.name.clone(),
        id: simulation.get_message_id(message),
        send_id: None,
    };
    let query = OutcomesRequest { messages: vec![key], wait_ms: 0, until: WaitCondition::AllFinal };
    let outcomes: Vec<Outcome> =
        simulation.call_node(sender.node, OutboxCommand::WaitForOutcomes(query));
    assert!(outcomes[0].is_final());
    outcomes[0].failure
}

#[test]
fn query_without_a_wait_calls_no_erased_message_pending() {
    let (mut simulation, alice, bob) = start_holding(Holder::Mailbox);
    let backup = simulation.take_backup(ALICE_NODE);
    let message = simulation.send_message(&alice, &bob, "without a record");
    simulation.run_for(Duration::from_millis(100));
    simulation.restore_host(ALICE_NODE, &backup);

    let failure = query_failure(&mut simulation, &alice, message);

    assert_eq!(failure.unwrap().reason, FailureReason::SenderRestored);
}

#[test]
fn outcome_that_precedes_a_slow_recovery_is_final_and_the_mail_is_still_processed() {
    let (mut simulation, alice, _, messages, backup) = start_waiting(Holder::Mailbox);
    simulation.set_frame_filter(|sender, _, frame| match (sender, frame) {
        (ALICE_NODE, Frame::Session(_)) => FrameAction::Hold,
        _ => FrameAction::Deliver,
    });
    simulation.restore_host(ALICE_NODE, &backup);
    let expected = query_failure(&mut simulation, &alice, messages[0]);
    assert_eq!(expected.unwrap().reason, FailureReason::SenderRestored);

    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    simulation.run_for(REPORT_TIME);
    assert_eq!(query_failure(&mut simulation, &alice, messages[0]), expected);
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2"]);
    assert_eq!(query_failure(&mut simulation, &alice, messages[0]), expected);
    let is_delivery = |observation: &Observation| matches!(observation, Observation::NodeEvent { event: EventData::Outcome(outcome), .. } if outcome.failure.is_none());
    assert!(!simulation.history().observations().any(is_delivery));

    simulation.repeat_request(messages[0]);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(query_failure(&mut simulation, &alice, messages[0]), None);
    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2"]);
}

#[test]
fn canceled_message_is_not_endorsed() {
    for holder in HOLDERS {
        let (mut simulation, alice, _, messages, backup) = start_waiting(holder);
        let key = MessageKey {
            agent: alice.name.clone(),
            id: simulation.get_message_id(messages[1]),
            send_id: None,
        };
        hold_transfers(&mut simulation, Host::Hub(0));
        simulation.submit_command(0, OutboxCommand::Cancel(key));
        simulation.run_for(SETTLE_TIME);
        simulation.restore_host(ALICE_NODE, &backup);
        simulation.clear_frame_filter();
        simulation.run_for(REPORT_TIME);
        resume_consumer(&mut simulation);

        assert_eq!(list_handled_payloads(&simulation, 1), ["0", "2"], "{holder:?}");
        let failure = query_failure(&mut simulation, &alice, messages[1]);
        assert_eq!(failure.map(|failure| failure.reason), Some(FailureReason::Canceled));
    }
}

#[test]
fn emergency_rotation_ends_the_endorsements() {
    for holder in HOLDERS {
        assert_rule_is_needed(Rule::EmergencyEndsEndorsing, || {
            let (mut simulation, alice, _, messages, backup) = start_waiting(holder);
            hold_transfers(&mut simulation, Host::Hub(0));
            restore_node(&mut simulation, &alice, &backup);
            simulation.rotate_agent(
                &alice,
                RotateRequest { emergency: true, ..RotateRequest::default() },
            );
            simulation.restart_host(ALICE_NODE, StopKind::Kill);
            simulation.clear_frame_filter();
            simulation.run_for(SETTLE_TIME);
            resume_consumer(&mut simulation);

            let failure = query_failure(&mut simulation, &alice, messages[0]);
            list_unverified_payloads(&mut simulation) == ["0", "1", "2"]
                && failure.is_some_and(|failure| failure.reason == FailureReason::SenderRestored)
        });
    }
}

#[test]
fn mail_from_a_thief_of_a_backup_is_not_endorsed() {
    for holder in HOLDERS {
        let (mut simulation, alice, bob) = start_holding(holder);
        let backup = simulation.take_backup(ALICE_NODE);
        simulation.stop_host(ALICE_NODE, StopKind::Graceful);
        let thief_node = simulation.clone_node(0, &backup, false);
        // The thief writes its records with the key of a secret of its own.
        let Some(JournalEntry::SendRecordKey { owner_tag, generation, .. }) =
            simulation.keyring(0).load_journal().unwrap().pop()
        else {
            panic!("the node has stored no key")
        };
        let key = RotationSecret::from_bytes([9; 32]).derive_send_record_key(generation);
        let journal = vec![JournalEntry::SendRecordKey { owner_tag, generation, key }];
        simulation.keyring(thief_node).replace_contents(Vec::new(), journal);
        simulation.restart_host(Host::Node(thief_node), StopKind::Kill);
        let counts = count_pages(&mut simulation);
        simulation.send_message(&alice.on_node(thief_node), &bob, "forged");
        simulation.run_for(4 * WAIT_TIME);
        assert_eq!(counts.get()[0], 1);
        simulation.stop_host(Host::Node(thief_node), StopKind::Graceful);

        simulation.start_host(ALICE_NODE);
        simulation.run_for(REPORT_TIME);
        simulation.restart_host(BOB_NODE, StopKind::Graceful);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        simulation.run_for(REPORT_TIME);

        assert_eq!(list_handled_payloads(&simulation, 1), [""; 0], "{holder:?}");
        assert_eq!(list_unverified_payloads(&mut simulation), ["forged"]);
    }
}

#[test]
fn node_without_its_secret_keeps_writing_records() {
    let (mut simulation, alice, bob) = start_holding(Holder::Mailbox);
    let secrets = simulation.keyring(0).take_secrets();
    simulation.restart_host(ALICE_NODE, StopKind::Graceful);
    simulation.wait_for_state(&alice, AgentState::Attached);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.send_message(&alice, &bob, "waiting");
    simulation.run_for(WAIT_TIME);

    simulation.keyring(0).append_secret(&secrets[0]).unwrap();
    restore_node(&mut simulation, &alice, &backup);
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), ["waiting"]);
}

#[test]
fn messages_whose_bodies_are_gone_fail_and_a_retry_sends_them_again() {
    let (mut simulation, alice, bob) = start_holding(Holder::Inbox);
    let backups = [ALICE_NODE, BOB_NODE].map(|node| simulation.take_backup(node));
    let lost = send_numbered(&mut simulation, &alice, &bob, 5000);
    simulation.run_for(4 * WAIT_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    restore_node(&mut simulation, &bob, &backups[1]);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

    simulation.restore_host(ALICE_NODE, &backups[0]);
    let later = simulation.send_message(&alice, &bob, "later");
    simulation.run_for(Duration::from_secs(80));

    assert!(simulation.get_result(later).is_some());
    let is_failure = |event: &&EventData| matches!(event, EventData::Outcome(Outcome { failure: Some(failure), .. }) if failure.reason == FailureReason::SenderRestored);
    assert_eq!(
        simulation.history().list_events(0).into_iter().filter(is_failure).count(),
        lost.len()
    );
    simulation.repeat_request(lost[7]);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(list_handled_payloads(&simulation, 1), ["later", "7"]);
}

#[test]
fn lost_messages_wait_for_the_hub_that_holds_their_bodies() {
    let (mut simulation, alice, bob, _, backup) = start_waiting(Holder::Mailbox);
    simulation.stop_host(Host::Hub(1), StopKind::Kill);
    restore_node(&mut simulation, &alice, &backup);
    simulation.send_message(&alice, &bob, "later");
    simulation.start_host(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(Duration::from_secs(45));

    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2", "later"]);
}

#[test]
fn repeated_call_supplies_a_body_that_is_gone() {
    let (mut simulation, alice, _, messages, backup) = start_waiting(Holder::Mailbox);
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.restore_host(Host::Hub(1), &Backup::default());
    simulation.run_for(REPORT_TIME);
    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(SETTLE_TIME);

    simulation.repeat_request(messages[1]);
    simulation.run_for(SETTLE_TIME);
    resume_consumer(&mut simulation);
    simulation.run_for(Duration::from_secs(60));

    assert_eq!(list_handled_payloads(&simulation, 1), ["1"]);
}

#[test]
fn endorsement_that_overtakes_its_body_is_repeated() {
    assert_rule_is_needed(Rule::MissingBodyIsProbed, || {
        let (mut simulation, alice, bob) = start_holding(Holder::Mailbox);
        simulation.send_message(&alice, &bob, "x".repeat(1 << 20));
        simulation.run_for(4 * WAIT_TIME);
        simulation.restore_host(ALICE_NODE, &Backup::default());
        simulation.run_for(REPORT_TIME);
        simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
            receiver == BOB_NODE && matches!(frame, Frame::Relay(RelayFrame::BackgroundTransfer(_)))
        });
        simulation.start_stopped_hosts();
        simulation.run_for(2 * WAIT_TIME);
        simulation.clear_frame_filter();
        resume_consumer(&mut simulation);
        list_handled_payloads(&simulation, 1).len() == 1
    });
}

#[test]
fn message_that_was_delivered_before_the_restore_runs_once() {
    let (mut simulation, alice, _, messages, backup) = start_waiting(Holder::Inbox);
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);

    restore_node(&mut simulation, &alice, &backup);

    assert_delivered_in_order(&mut simulation, &messages, REPORT_TIME);
    assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1", "2"]);
}

#[test]
fn body_that_follows_its_failed_endorsement_becomes_a_dead_letter() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.lose_session_log(1);
    simulation.run_for(REPORT_TIME);
    let backup = simulation.take_backup(ALICE_NODE);
    let payload = "x".repeat(1 << 20);
    simulation.send_message(&alice, &bob, payload.clone());
    simulation.run_for(4 * WAIT_TIME);
    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(REPORT_TIME);
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        receiver == BOB_NODE && matches!(frame, Frame::Relay(RelayFrame::BackgroundTransfer(_)))
    });

    // Bob recovers without an entry, so the endorsement fails as `outcome_unknown`.
    simulation.start_stopped_hosts();
    simulation.run_for(2 * WAIT_TIME);
    simulation.clear_frame_filter();
    simulation.run_for(REPORT_TIME);

    assert!(list_handled_payloads(&simulation, 1).is_empty());
    assert!(list_unverified_payloads(&mut simulation) == [payload], "the body is lost");
    simulation.check_promises().unwrap();
}
