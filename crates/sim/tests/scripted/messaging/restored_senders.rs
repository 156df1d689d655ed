//! Mail that a hub or its recipient holds when its sender is restored becomes a dead letter, unless it is sent again or endorsed.

use zoweave_client::types::{
    AgentState, EventData, OpenTaskRequest, QueueInfo, RotateRequest, Settlement,
};
use zoweave_protocol::content::MessageBody;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::SessionFrame;
use zoweave_runtime::{Table, TableId};
use zoweave_sim::{Backup, ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, settle_message};
use super::send_identity::restore_node;
use super::*;

/// Covers the recipient's wait for new copies, and one that follows its attach.
pub(super) const REPORT_TIME: Duration = Duration::from_secs(25);

#[derive(Debug, Clone, Copy)]
pub(super) enum Holder {
    Mailbox,
    Inbox,
}

pub(super) const HOLDERS: [Holder; 2] = [Holder::Mailbox, Holder::Inbox];

/// Returns alice and bob, who takes no mail until [`resume_recipient`].
pub(super) fn start_holding(holder: Holder) -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    if let Holder::Mailbox = holder {
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
    }
    (simulation, alice, bob)
}

/// As [`start_holding`], but the next messages get no send records, like those that wait for under a second.
pub(super) fn start_without_records(holder: Holder) -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_holding(holder);
    simulation.set_frame_filter(|_, _, frame| {
        if let Frame::Session(SessionFrame::Report { reports, .. }) = frame {
            reports.iter_mut().for_each(|report| report.entry.send_records.pages.clear());
        }
        FrameAction::Deliver
    });
    (simulation, alice, bob)
}

/// Bob's consumer stays idle.
fn resume_recipient(simulation: &mut Simulation) {
    simulation.start_stopped_hosts();
    simulation.run_for(REPORT_TIME);
}

/// Restores alice to before `count` messages, which `holder` has.
fn lose_messages(holder: Holder, count: usize) -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_without_records(holder);
    let backup = simulation.take_backup(ALICE_NODE);
    send_numbered(&mut simulation, &alice, &bob, count);
    simulation.run_for(4 * SETTLE_TIME);
    restore_node(&mut simulation, &alice, &backup);
    (simulation, alice, bob)
}

pub(super) fn list_unverified_payloads(simulation: &mut Simulation) -> Vec<String> {
    let letters = list_dead_letters(simulation, 1).into_iter();
    let mut payloads = Vec::from_iter(letters.map(|letter| {
        assert!(letter.unverified && !letter.payload_damaged, "{letter:?}");
        assert_eq!(letter.reason, FailureReason::SenderRestored);
        letter.message.payload.as_text().unwrap().to_owned()
    }));
    payloads.sort();
    payloads
}

fn count_dead_letter_events(simulation: &Simulation) -> usize {
    let events = simulation.history().list_events(1).into_iter();
    events.filter(|event| matches!(event, EventData::DeadLetter { unverified: true, .. })).count()
}

fn list_queues(simulation: &mut Simulation) -> Vec<QueueInfo> {
    simulation.call_node::<Page<QueueInfo>>(1, InboxCommand::ListQueues(ListQuery::default())).items
}

pub(super) fn count_stored_bodies(simulation: &mut Simulation) -> usize {
    const BODIES: Table<u64, (Vec<u8>, MessageBody)> = Table::new(TableId::new(81, "inbox_bodies"));
    simulation.run_for(SETTLE_TIME);
    simulation.disk_mut(BOB_NODE).take_snapshot().open_store().scan(&BODIES, .., usize::MAX).len()
}

#[test]
fn lost_messages_become_dead_letters_and_the_others_are_delivered() {
    for (holder, is_backup_empty) in
        HOLDERS.into_iter().flat_map(|holder| [(holder, false), (holder, true)])
    {
        let (mut simulation, alice, bob) = start_without_records(holder);
        simulation.send_message(&alice, &bob, "saved");
        simulation.run_for(SETTLE_TIME);
        let backup =
            if is_backup_empty { Backup::default() } else { simulation.take_backup(ALICE_NODE) };
        send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(4 * SETTLE_TIME);

        simulation.restore_host(ALICE_NODE, &backup);
        simulation.run_for(Duration::from_secs(5));
        simulation.send_message(&alice, &bob, "later");
        resume_recipient(&mut simulation);

        let (lost, delivered) =
            ["0", "1", "2", "saved", "later"].split_at(3 + usize::from(is_backup_empty));
        assert_eq!(list_unverified_payloads(&mut simulation), lost, "{holder:?}");
        assert_eq!(count_dead_letter_events(&simulation), lost.len());
        assert_eq!(list_queues(&mut simulation)[0].waiting_count, delivered.len() as u64);
        assert_eq!(simulation.get_queue_sizes(1).inbox_message_count, delivered.len() as u64);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        simulation.run_for(REPORT_TIME);
        assert_eq!(list_handled_payloads(&simulation, 1), delivered);
        simulation.check_held_mail(&[alice, bob]).unwrap();
        simulation.check_promises().unwrap();
    }
}

#[test]
fn checker_finds_a_silent_loss() {
    for (rule, holder) in [
        (Rule::SupersededCopyIsKept, Holder::Mailbox),
        (Rule::StrandedMessageIsReported, Holder::Inbox),
    ] {
        assert_rule_is_needed(rule, || {
            let (mut simulation, alice, bob) = lose_messages(holder, 1);
            resume_recipient(&mut simulation);
            simulation.check_held_mail(&[alice, bob]).is_ok()
        });
    }
}

#[test]
fn unverified_dead_letter_is_never_retried() {
    for holder in HOLDERS {
        let (mut simulation, ..) = lose_messages(holder, 1);
        resume_recipient(&mut simulation);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        let keys = vec![list_dead_letters(&mut simulation, 1)[0].message.key()];

        for command in [InboxCommand::RetryDeadLetters, InboxCommand::RetryDeadLettersUnchecked] {
            let results: BatchResults<zoweave_client::types::DeliveryKey> =
                simulation.call_node(1, command(keys.clone()));
            assert_eq!(results[0].as_ref().unwrap_err().code, ErrorCode::InvalidState);
        }

        simulation.run_for(REPORT_TIME);
        assert_eq!(list_handled_payloads(&simulation, 1), [""; 0]);
        assert_eq!(list_unverified_payloads(&mut simulation), ["0"]);
    }
}

#[test]
fn dead_letter_is_reported_once_and_deleted_with_its_body() {
    for holder in HOLDERS {
        let (mut simulation, ..) = lose_messages(holder, 3);
        simulation.start_stopped_hosts();
        simulation.run_for(2 * SETTLE_TIME);
        simulation.restart_host(BOB_NODE, StopKind::Kill);
        simulation.run_for(REPORT_TIME);
        let keys = Vec::from_iter(
            list_dead_letters(&mut simulation, 1).iter().map(|letter| letter.message.key()),
        );
        simulation.submit_command(1, InboxCommand::DeleteDeadLetters(keys[..1].to_vec()));
        simulation.restart_host(BOB_NODE, StopKind::Graceful);
        simulation.run_for(REPORT_TIME);
        assert_eq!(
            (list_queues(&mut simulation), count_stored_bodies(&mut simulation)),
            (vec![], 2)
        );

        simulation.run_for(simulation.settings().message_ttl + Duration::from_mins(1));

        assert_eq!(list_unverified_payloads(&mut simulation).len(), 2);
        assert_eq!(
            (count_dead_letter_events(&simulation), count_stored_bodies(&mut simulation)),
            (3, 2)
        );
        simulation.submit_command(1, InboxCommand::DeleteDeadLetters(keys[1..].to_vec()));
        assert_eq!(count_stored_bodies(&mut simulation), 0);
    }
}

#[test]
fn message_that_expires_before_the_scan_becomes_a_dead_letter() {
    for holder in HOLDERS {
        let (mut simulation, alice, bob) = start_without_records(holder);
        let backup = simulation.take_backup(ALICE_NODE);
        send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(9));
        simulation.run_for(2 * SETTLE_TIME);
        simulation.restore_host(ALICE_NODE, &backup);
        simulation.run_for(Duration::from_secs(3));
        resume_recipient(&mut simulation);
        assert_eq!(list_unverified_payloads(&mut simulation), ["expiring"], "{holder:?}");
    }
}

#[test]
fn mail_whose_notice_has_expired_becomes_a_dead_letter_at_a_first_contact() {
    let (mut simulation, ..) = lose_messages(Holder::Mailbox, 2);
    simulation.run_for(2 * simulation.settings().notice_ttl);
    resume_recipient(&mut simulation);
    assert_eq!(list_unverified_payloads(&mut simulation), ["0", "1"]);
}

#[test]
fn late_copy_withdraws_its_dead_letter_and_is_delivered() {
    for (holder, deleted_count) in HOLDERS.into_iter().flat_map(|holder| [(holder, 0), (holder, 2)])
    {
        let (mut simulation, alice, bob) = start_without_records(holder);
        let messages = send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(4 * SETTLE_TIME);
        let backup = simulation.take_backup(ALICE_NODE);
        simulation.send_message(&alice, &bob, "lost");
        simulation.run_for(4 * SETTLE_TIME);
        hold_transfers(&mut simulation, Host::Hub(0));
        simulation.restore_host(ALICE_NODE, &backup);
        simulation.run_for(Duration::from_secs(3));
        resume_recipient(&mut simulation);
        assert_eq!(list_unverified_payloads(&mut simulation), ["0", "1", "2", "lost"]);
        let keys = (list_dead_letters(&mut simulation, 1).into_iter())
            .filter(|letter| letter.message.payload.as_text() != Some("lost"))
            .map(|letter| letter.message.key());
        simulation
            .submit_command(1, InboxCommand::DeleteDeadLetters(keys.take(deleted_count).collect()));

        simulation.clear_frame_filter();
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

        assert_delivered_in_order(&mut simulation, &messages, Duration::from_mins(1));
        assert_eq!(list_unverified_payloads(&mut simulation), ["lost"]);
        assert_eq!(count_stored_bodies(&mut simulation), 1);
    }
}

#[test]
fn withheld_claim_is_a_dead_letter_until_it_is_acknowledged() {
    let (mut simulation, alice, bob) = start_without_records(Holder::Inbox);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.send_message(&alice, &bob, "claimed");
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("slow", 1);
    consumer.lease_ms = 300_000;
    let received = poll_inbox(&mut simulation, consumer).remove(0);
    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(REPORT_TIME);
    assert_eq!(list_dead_letters(&mut simulation, 1), []);

    for _ in 0..2 {
        simulation.restart_host(BOB_NODE, StopKind::Kill);
        simulation.wait_for_state(&bob, AgentState::Attached);
        assert_eq!(poll_inbox(&mut simulation, consumer), []);
        simulation.run_for(REPORT_TIME);
        assert_eq!(list_unverified_payloads(&mut simulation), ["claimed"]);
    }
    settle_message(&mut simulation, consumer, Settlement::Acknowledge, &received);

    assert_eq!(list_dead_letters(&mut simulation, 1), []);
    assert_eq!(
        (count_dead_letter_events(&simulation), count_stored_bodies(&mut simulation)),
        (1, 0)
    );
}

#[test]
fn rotation_causes_no_dead_letter_however_late_its_copies_are() {
    for holder in HOLDERS {
        let (mut simulation, alice, bob) = start_without_records(holder);
        let messages = send_numbered(&mut simulation, &alice, &bob, 3);
        send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(40));
        simulation.run_for(4 * SETTLE_TIME);
        hold_transfers(&mut simulation, Host::Hub(0));
        simulation.submit_rotation(&alice, RotateRequest::default());
        simulation.run_for(Duration::from_secs(3));
        resume_recipient(&mut simulation);
        simulation.run_for(2 * REPORT_TIME);
        assert_eq!(list_queues(&mut simulation), []);

        simulation.clear_frame_filter();
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

        assert_delivered_in_order(&mut simulation, &messages, Duration::from_mins(1));
        assert_eq!(
            (count_dead_letter_events(&simulation), count_stored_bodies(&mut simulation)),
            (0, 0)
        );
    }
}

#[test]
fn lost_mail_is_reported_after_an_emergency_rotation() {
    let (mut simulation, alice, _) = lose_messages(Holder::Mailbox, 1);
    simulation.rotate_agent(&alice, RotateRequest { emergency: true, ..RotateRequest::default() });
    resume_recipient(&mut simulation);
    assert_eq!(list_unverified_payloads(&mut simulation).len(), 1);
    assert_eq!(list_queues(&mut simulation), []);
}

#[test]
fn lost_mail_is_reported_if_the_restore_follows_an_emergency_rotation() {
    let (mut simulation, alice, bob) = start_without_records(Holder::Mailbox);
    let backup = simulation.take_backup(ALICE_NODE);
    send_numbered(&mut simulation, &alice, &bob, 1);
    simulation.run_for(4 * SETTLE_TIME);
    hold_transfers(&mut simulation, Host::Hub(0));
    simulation.rotate_agent(&alice, RotateRequest { emergency: true, ..RotateRequest::default() });
    resume_recipient(&mut simulation);
    assert_eq!(list_dead_letters(&mut simulation, 1), []);

    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(REPORT_TIME);

    assert_eq!(list_unverified_payloads(&mut simulation).len(), 1);
}

#[test]
fn body_with_an_invalid_signature_is_not_kept() {
    let (mut simulation, ..) = lose_messages(Holder::Mailbox, 2);
    intercept_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_, transfer| {
        transfer.envelope.header.expires_at.0 += 1;
    });
    resume_recipient(&mut simulation);
    assert_eq!(count_stored_bodies(&mut simulation), 0);
}

#[test]
fn lost_task_request_becomes_a_dead_letter() {
    for holder in HOLDERS {
        let (mut simulation, alice, bob) = start_without_records(holder);
        let backup = simulation.take_backup(ALICE_NODE);
        simulation.open_task(&alice, &bob, "request");
        simulation.run_for(4 * SETTLE_TIME);
        restore_node(&mut simulation, &alice, &backup);
        resume_recipient(&mut simulation);
        assert_eq!(list_unverified_payloads(&mut simulation), ["request"], "{holder:?}");
    }
}

#[test]
fn message_that_a_reused_key_replaces_in_the_inbox_becomes_a_dead_letter() {
    let (mut simulation, alice, bob) = start_without_records(Holder::Inbox);
    let backup = simulation.take_backup(ALICE_NODE);
    let build_request = |payload: &str| SendRequest {
        idempotency_key: Some("key".into()),
        ..SendRequest::new(bob.address.clone(), payload)
    };
    call_send(&mut simulation, &alice, build_request("first")).unwrap();
    simulation.run_for(SETTLE_TIME);
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.wait_for_state(&alice, AgentState::Attached);

    call_send(&mut simulation, &alice, build_request("second")).unwrap();
    simulation.run_for(2 * SETTLE_TIME);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(2 * SETTLE_TIME);

    assert_eq!(list_unverified_payloads(&mut simulation), ["first"]);
    assert_eq!(list_handled_payloads(&simulation, 1), ["second"]);
}

#[test]
fn full_disk_leaves_the_copy_at_the_hub() {
    let (mut simulation, ..) = lose_messages(Holder::Mailbox, 2);
    simulation.set_disk_full(BOB_NODE, true);
    resume_recipient(&mut simulation);
    simulation.set_disk_full(BOB_NODE, false);
    simulation.run_for(REPORT_TIME);
    assert_eq!(list_unverified_payloads(&mut simulation), ["0", "1"]);
}

fn send_with_key(
    simulation: &mut Simulation,
    (sender, recipient): (&Agent, &Agent),
    payload: &str,
    ttl_ms: Option<u64>,
    retry: bool,
) -> MessageIndex {
    let request = SendRequest {
        idempotency_key: Some("key".to_owned()),
        ttl_ms,
        retry,
        ..SendRequest::new(recipient.address.clone(), payload)
    };
    simulation.send_request(sender, MessageRequest::Send(request))
}

#[test]
#[should_panic(expected = "bug 70.2: ")]
fn expired_claim_under_a_revoked_key_delays_no_later_message_with_its_id() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == BOB_NODE && matches!(frame, Frame::Session(SessionFrame::Report { .. }))
    });
    send_with_key(&mut simulation, (&alice, &bob), "claimed", Some(2000), false);
    simulation.run_for(SETTLE_TIME / 5);
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(REPORT_TIME);
    simulation.start_host(BOB_NODE);

    let message = send_with_key(&mut simulation, (&alice, &bob), "later", None, false);
    simulation.run_for(4 * REPORT_TIME);

    assert!(simulation.get_result(message).is_some(), "bug 70.2: the later message is pending");
}

#[test]
#[should_panic(expected = "bug 70.4: ")]
fn retry_with_an_expired_key_and_other_content_is_delivered_after_restores_of_both_nodes() {
    let (mut simulation, alice, bob) = start_pair();
    let backups = [ALICE_NODE, BOB_NODE].map(|node| simulation.take_backup(node));
    let first = send_with_key(&mut simulation, (&alice, &bob), "first", Some(2000), false);
    simulation.assert_delivered(first);
    simulation.run_for(REPORT_TIME);
    restore_node(&mut simulation, &bob, &backups[1]);
    restore_node(&mut simulation, &alice, &backups[0]);

    let message = send_with_key(&mut simulation, (&alice, &bob), "second", None, true);

    let failure = simulation.wait_for_outcome(message).failure;
    assert!(failure.is_none(), "bug 70.4: the new message failed with {failure:?}");
}

/// The requester ends the task when it learns of the recovery, and then sends no copy that closes the gap.
#[test]
fn recovery_removes_a_task_request_that_awaits_its_predecessor() {
    let (mut simulation, alice, bob) = start_pair();
    let lost = simulation.send_message(&alice, &bob, "never arrives");
    let lost_id = simulation.get_message_id(lost);
    intercept_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, move |_, transfer| {
        if transfer.envelope.header.message_id == lost_id {
            transfer.envelope.header.sender = AgentId::MIN;
        }
    });
    let request = OpenTaskRequest::new(bob.address.clone(), "behind the gap");
    simulation.send_request(&alice, MessageRequest::OpenTask(request));
    simulation.run_for(2 * SETTLE_TIME);
    let count_waiting = |simulation: &mut Simulation| -> u64 {
        list_queues(simulation).iter().map(|queue| queue.waiting_count).sum()
    };
    assert_eq!(count_waiting(&mut simulation), 1);
    let backup = simulation.take_backup(BOB_NODE);
    let message = simulation.send_message(&bob, &alice, "makes the backup stale");
    simulation.assert_delivered(message);

    restore_node(&mut simulation, &bob, &backup);
    simulation.run_for(REPORT_TIME);

    assert_eq!(count_waiting(&mut simulation), 0);
}

#[test]
#[should_panic(expected = "bug 96.7: ")]
fn checker_accepts_a_lost_claim_of_a_message_that_its_sender_has_lost() {
    let (mut simulation, alice, bob) = start_pair();
    let backups = [ALICE_NODE, BOB_NODE].map(|node| simulation.take_backup(node));
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == BOB_NODE && matches!(frame, Frame::Session(SessionFrame::ConfirmVersions(_)))
    });
    let message = simulation.send_message(&alice, &bob, "claimed");
    simulation.run_for(3 * SETTLE_TIME);
    let later_backup = simulation.take_backup(ALICE_NODE);
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    simulation.isolate_host(ALICE_NODE);
    simulation.restore_host(ALICE_NODE, &backups[0]);
    simulation.run_for(4 * SETTLE_TIME);
    simulation.heal_partitions();
    assert_failed(&mut simulation, message, FailureReason::SenderRestored, true);
    simulation.wait_for_state(&alice, AgentState::Attached);
    restore_node(&mut simulation, &bob, &backups[1]);
    simulation.run_for(REPORT_TIME);
    restore_node(&mut simulation, &alice, &later_backup);
    simulation.run_for(REPORT_TIME);

    let result = simulation.check_held_mail(&[alice, bob]);

    assert!(result.is_ok(), "bug 96.7: {result:?}");
}
