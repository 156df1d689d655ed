//! Every path from the inbox to a consumer checks the sender again.

use zoweave_client::types::{
    Access, AccessRule, DeliveryKey, PollRequest, PollResponse, RotateRequest, SettleStatus,
    Settlement,
};
use zoweave_node::command::ContactsCommand;
use zoweave_protocol::Settings;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{
    create_consumer, hold_version_reports, poll_inbox, poll_payloads, settle_message,
};
use super::restored_senders::{Holder, start_without_records};
use super::*;

const NOTICE_TTL: Duration = Duration::from_secs(60);
/// Longer than hubs retain a rotation under [`NOTICE_TTL`].
const LONG_STOP: Duration = Duration::from_mins(13);

/// Returns a simulation in which the message "0" waits in bob's inbox.
fn start_with_stored_message() -> (Simulation, Agent, Agent) {
    let overrides = SettingOverrides { notice_ttl: Some(NOTICE_TTL), ..Default::default() };
    let settings = Settings::new(overrides).unwrap();
    let (mut simulation, alice, bob) = start_pair_with(Options { settings, ..Options::default() });
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    send_numbered(&mut simulation, &alice, &bob, 1);
    simulation.run_for(SETTLE_TIME);
    (simulation, alice, bob)
}

fn start_with_dead_letter() -> (Simulation, Agent, DeliveryKey) {
    let (mut simulation, alice, _) = start_with_stored_message();
    let mut consumer = create_consumer("rejecting", 1);
    let message = poll_inbox(&mut simulation, &mut consumer).remove(0);
    settle_message(&mut simulation, &consumer, Settlement::Reject, &message);
    simulation.run_for(SETTLE_TIME);
    (simulation, alice, message.key())
}

fn call_retry(simulation: &mut Simulation, command: InboxCommand) -> Result<(), ErrorCode> {
    let result = simulation.call_node::<BatchResults<DeliveryKey>>(1, command).remove(0);
    result.map(drop).map_err(|error| error.code)
}

fn rotate_during_long_stop(simulation: &mut Simulation, alice: &Agent) {
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.rotate_agent(alice, RotateRequest::emergency(false));
    simulation.run_for(LONG_STOP);
    // A new copy of the message would carry the rotation.
    lose_transfers(simulation, BOB_NODE, EnvelopeKind::Message, |_| true);
    simulation.start_host(BOB_NODE);
    simulation.run_for(2 * SETTLE_TIME);
}

#[test]
fn rotation_that_hubs_no_longer_push_revokes_a_stored_message() {
    let (mut simulation, alice, _) = start_with_stored_message();
    rotate_during_long_stop(&mut simulation, &alice);
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("consumer", 1)), "");
}

#[test]
fn slow_consumer_gets_a_renewed_notice_in_its_first_poll() {
    let (mut simulation, ..) = start_with_stored_message();
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(2 * NOTICE_TTL);
    let message = poll_inbox(&mut simulation, &mut create_consumer("consumer", 1)).remove(0);
    assert!(simulation.wall_time().duration_since(message.notice.issued_at) < NOTICE_TTL);
}

#[test]
fn stored_claim_with_a_revoked_key_waits_for_a_new_copy_without_a_slot() {
    let (mut simulation, alice, bob) = start_with_stored_message();
    let carol = simulation.create_agent(0, "carol");
    let mut consumer = create_consumer("consumer", 1);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer.clone()), "0");
    simulation.send_message(&carol, &bob, "other");
    simulation.run_for(SETTLE_TIME);
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_| true);
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.rotate_agent(&alice, RotateRequest::emergency(false));
    simulation.run_for(2 * SETTLE_TIME);

    let other = poll_inbox(&mut simulation, &mut consumer).remove(0);
    assert_eq!(other.sender, carol.id);
    settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &other);
    simulation.clear_frame_filter();
    consumer.wait_ms = 20_000;
    let message = poll_inbox(&mut simulation, &mut consumer).remove(0);
    assert_eq!((message.sender, message.sender_tip.sequence_number), (alice.id, 1));
}

#[test]
fn stored_claim_of_a_blocked_sender_is_not_offered_and_occupies_no_slot() {
    let (mut simulation, alice, bob) = start_with_stored_message();
    let carol = simulation.create_agent(0, "carol");
    let mut consumer = create_consumer("consumer", 1);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer.clone()), "0");
    let rule = AccessRule {
        agent: None,
        sender: Some(alice.address.clone()),
        access: Some(Access::Block),
    };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.send_message(&carol, &bob, "other");
    simulation.run_for(2 * SETTLE_TIME);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "other");
}

#[test]
fn stored_claims_without_a_current_notice_occupy_no_slot() {
    let (mut simulation, alice, bob) = start_with_stored_message();
    let carol = simulation.create_agent(1, "carol");
    simulation.send_message(&alice, &bob, "1");
    simulation.run_for(SETTLE_TIME);
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("consumer", 2)), "01");
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.stop_host(Host::Hub(0), StopKind::Kill);
    simulation.run_for(2 * NOTICE_TTL);
    simulation.start_host(BOB_NODE);
    simulation.send_message(&carol, &bob, "other");
    simulation.run_for(2 * SETTLE_TIME);

    let mut consumer = create_consumer("consumer", 1);
    consumer.wait_ms = 30_000;
    for expected_text in ["other", "0", "1"] {
        let messages = poll_inbox(&mut simulation, &mut consumer);
        let texts =
            Vec::from_iter(messages.iter().map(|message| message.payload.as_text().unwrap()));
        assert_eq!(texts, [expected_text]);
        settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &messages[0]);
        simulation.start_stopped_hosts();
    }
}

#[test]
fn withheld_claim_can_be_acknowledged() {
    let (mut simulation, alice, _) = start_with_stored_message();
    let mut consumer = create_consumer("consumer", 1);
    let message = poll_inbox(&mut simulation, &mut consumer.clone()).remove(0);
    lose_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_| true);
    simulation.rotate_agent(&alice, RotateRequest::emergency(false));
    simulation.run_for(SETTLE_TIME);

    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "");
    let status = settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &message);
    assert_eq!(status, SettleStatus::Confirmed);
}

#[test]
fn only_an_emergency_rotation_refuses_a_retry() {
    for (request, expected_result, expected_payloads) in [
        (RotateRequest::default(), Ok(()), "0"),
        (RotateRequest::emergency(false), Err(ErrorCode::InvalidState), ""),
    ] {
        let (mut simulation, alice, key) = start_with_dead_letter();
        simulation.rotate_agent(&alice, request);
        simulation.rotate_agent(&alice, RotateRequest::default());
        simulation.run_for(SETTLE_TIME);
        let result = call_retry(&mut simulation, InboxCommand::RetryDeadLetters(vec![key]));
        assert_eq!(result, expected_result);
        let payloads = poll_payloads(&mut simulation, &mut create_consumer("consumer", 1));
        assert_eq!(payloads, expected_payloads);
        assert_eq!(list_dead_letters(&mut simulation, 1).len(), usize::from(result.is_err()));
    }
}

#[test]
fn retried_message_is_a_dead_letter_again_once_its_revocation_is_known() {
    let (mut simulation, alice, key) = start_with_dead_letter();
    rotate_during_long_stop(&mut simulation, &alice);
    assert_eq!(call_retry(&mut simulation, InboxCommand::RetryDeadLetters(vec![key])), Ok(()));
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("consumer", 1)), "");
    assert_eq!(list_dead_letters(&mut simulation, 1).len(), 1);
}

#[test]
fn unchecked_retry_is_offered_after_a_restart() {
    let (mut simulation, alice, key) = start_with_dead_letter();
    simulation.rotate_agent(&alice, RotateRequest::emergency(false));
    simulation.run_for(SETTLE_TIME);
    let command = InboxCommand::RetryDeadLettersUnchecked(vec![key.clone()]);
    assert_eq!(call_retry(&mut simulation, command), Ok(()));
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(2 * SETTLE_TIME);
    let mut consumer = create_consumer("consumer", 1);
    let message = poll_inbox(&mut simulation, &mut consumer).remove(0);

    settle_message(&mut simulation, &consumer, Settlement::Reject, &message);
    let result = call_retry(&mut simulation, InboxCommand::RetryDeadLetters(vec![key]));
    assert_eq!(result, Err(ErrorCode::InvalidState));
}

#[test]
fn stored_claims_that_a_restored_sender_has_lost_block_no_later_message() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let backup = simulation.take_backup(ALICE_NODE);
    send_numbered(&mut simulation, &alice, &bob, 3);
    simulation.run_for(SETTLE_TIME);
    let mut consumer = create_consumer("consumer", 3);
    assert_eq!(poll_inbox(&mut simulation, &mut consumer.clone()).len(), 3);
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.send_message(&alice, &bob, "later");
    simulation.run_for(2 * SETTLE_TIME);
    simulation.start_host(BOB_NODE);
    simulation.run_for(2 * SETTLE_TIME);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "later");
}

#[test]
fn expired_claim_of_a_live_consumer_survives_a_rotation_and_a_restart() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(4));
    simulation.run_for(SETTLE_TIME);
    let mut consumer = create_consumer("consumer", 1);
    consumer.lease_ms = 60_000;
    let message = poll_inbox(&mut simulation, &mut consumer).remove(0);
    simulation.run_for(Duration::from_secs(10));
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(SETTLE_TIME);
    simulation.restart_host(BOB_NODE, StopKind::Graceful);
    simulation.run_for(2 * SETTLE_TIME);

    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "");
    let status = settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &message);
    assert_eq!(status, SettleStatus::Confirmed);
    assert_eq!(list_dead_letters(&mut simulation, 1).len(), 0);
}

#[test]
fn unseen_claim_behind_a_stored_claim_of_a_revoked_key_blocks_no_later_message() {
    let (mut simulation, alice, bob) = start_without_records(Holder::Inbox);
    let backup = simulation.take_backup(ALICE_NODE);
    send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.run_for(4 * SETTLE_TIME);
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("consumer", 1)), "0");
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    hold_version_reports(&mut simulation);
    let poll = PollRequest { wait_ms: 20_000, ..create_consumer("consumer", 3) };
    let request = simulation.submit_command(1, InboxCommand::Poll(poll));
    simulation.run_for(SETTLE_TIME);
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.send_message(&alice, &bob, "later");
    simulation.run_for(2 * SETTLE_TIME);
    simulation.clear_frame_filter();
    let response = PollResponse::try_from(simulation.wait_for_reply(request).unwrap()).unwrap();
    let payloads = response.messages.iter().map(|message| message.payload.as_text().unwrap());
    assert_eq!(Vec::from_iter(payloads), ["later"]);
}

#[test]
fn open_poll_gets_a_withheld_claim_once_its_sender_is_unblocked() {
    let (mut simulation, alice, _) = start_with_stored_message();
    let consumer = create_consumer("consumer", 1);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer.clone()), "0");
    let removal = AccessRule { agent: None, sender: Some(alice.address), access: None };
    let rule = AccessRule { access: Some(Access::Block), ..removal.clone() };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    let poll = PollRequest { wait_ms: 60_000, ..consumer };
    let request = simulation.submit_command(1, InboxCommand::Poll(poll));
    simulation.run_for(4 * SETTLE_TIME);
    assert!(!simulation.is_request_finished(request));

    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(removal));
    simulation.run_for(SETTLE_TIME);
    assert!(simulation.is_request_finished(request), "bug 24.4: the poll still waits");
    let response = PollResponse::try_from(simulation.wait_for_reply(request).unwrap()).unwrap();
    assert_eq!(response.messages.len(), 1);
}

#[test]
fn stored_claim_with_a_new_copy_waits_for_the_new_copy_of_its_predecessor() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.run_for(SETTLE_TIME);
    // This response counts as lost, since no later poll has its cursor.
    let consumer = PollRequest { lease_ms: 30_000, ..create_consumer("consumer", 2) };
    let first_id = poll_inbox(&mut simulation, &mut consumer.clone())[0].id;
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.set_frame_filter(move |_, receiver, frame| {
        if let (BOB_NODE, Frame::Relay(RelayFrame::Transfer(transfers))) = (receiver, frame) {
            transfers.retain(|transfer| transfer.envelope.header.message_id != first_id);
        }
        FrameAction::Deliver
    });
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(4 * SETTLE_TIME);
    let poll = PollRequest { wait_ms: 120_000, ..consumer };
    let request = simulation.submit_command(1, InboxCommand::Poll(poll));
    simulation.run_for(SETTLE_TIME);
    simulation.clear_frame_filter();
    simulation.run_for(Duration::from_secs(100));
    assert!(simulation.is_request_finished(request));
    let response = PollResponse::try_from(simulation.wait_for_reply(request).unwrap()).unwrap();
    let payloads = response.messages.iter().map(|message| message.payload.as_text().unwrap());
    assert_eq!(Vec::from_iter(payloads), ["0", "1"]);
}
