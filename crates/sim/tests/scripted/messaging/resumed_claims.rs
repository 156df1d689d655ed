//! A restored node returns open claims to their consumers, and runs no handler twice.

use zoweave_client::types::{AgentState, PollRequest, ReceivedMessage, SettleStatus, Settlement};
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{Backup, ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, poll_payloads, settle_message};
use super::send_identity::restore_node;
use super::*;

/// Returns a backup of bob's node from before three messages whose confirmations never arrive.
fn start_with_unoffered_claims() -> (Simulation, Agent, Backup, Vec<MessageIndex>) {
    let (mut simulation, alice, bob) = start_pair();
    let first_message = simulation.send_message(&alice, &bob, "first");
    simulation.assert_delivered(first_message);
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(BOB_NODE);
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == BOB_NODE && matches!(frame, Frame::Session(SessionFrame::ConfirmVersions(_)))
    });
    let messages = send_numbered(&mut simulation, &alice, &bob, 3);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    (simulation, bob, backup, messages)
}

/// Returns a backup of bob's node from before the claim of a message that the consumer has received.
fn start_with_offered_claim() -> (Simulation, Agent, Backup, PollRequest, ReceivedMessage) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.send_message(&alice, &bob, "offered");
    simulation.run_for(SETTLE_TIME);
    let (backup, mut consumer) = (simulation.take_backup(BOB_NODE), create_consumer("holder", 1));
    let received = poll_inbox(&mut simulation, &mut consumer).remove(0);
    consumer.wait_ms = 5000;
    (simulation, bob, backup, consumer, received)
}

#[track_caller]
fn assert_processed_once(simulation: &mut Simulation, messages: Vec<MessageIndex>) {
    messages.into_iter().for_each(|message| simulation.assert_delivered(message));
    assert_eq!(list_handled_payloads(simulation, 1), ["first", "0", "1", "2"]);
}

#[test]
fn unoffered_claims_are_processed_in_order_after_a_restore() {
    let (mut simulation, bob, backup, messages) = start_with_unoffered_claims();
    restore_node(&mut simulation, &bob, &backup);
    assert_processed_once(&mut simulation, messages);
}

#[test]
fn unoffered_claims_survive_a_takeover_from_a_clone() {
    let (mut simulation, bob, backup, messages) = start_with_unoffered_claims();
    let latest_disk = simulation.take_backup(BOB_NODE).with_restore_mark();
    let clone = simulation.clone_node(1, &latest_disk, false);
    simulation.start_host(Host::Node(clone));
    simulation.wait_for_state(&bob.on_node(clone), AgentState::Attached);
    simulation.run_for(Duration::from_secs(8));

    restore_node(&mut simulation, &bob, &backup);

    assert_processed_once(&mut simulation, messages);
    assert_eq!(list_handled_payloads(&simulation, clone), [""; 0]);
}

#[test]
fn contested_clone_leaves_new_messages_to_the_winner() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let backup = simulation.take_backup(BOB_NODE);
    let clone = simulation.clone_node(1, &backup, false);
    simulation.start_host(Host::Node(clone));
    let first_message = simulation.send_message(&alice, &bob, "first");
    simulation.assert_delivered(first_message);
    simulation.set_consumer_mode(clone, ConsumerMode::Hold);
    simulation.start_host(BOB_NODE);
    simulation.run_for(3 * SETTLE_TIME);

    let message = simulation.send_message(&alice, &bob, "during the contest");

    simulation.assert_delivered(message);
    assert_eq!(list_handled_payloads(&simulation, 1), ["during the contest"]);
}

#[test]
fn open_claims_of_a_dead_consumer_fail() {
    for mode in [ConsumerMode::Acknowledge, ConsumerMode::Idle] {
        let (mut simulation, bob, backup, messages) = start_with_unoffered_claims();
        simulation.restart_consumer(1);
        simulation.set_consumer_mode(1, mode);
        restore_node(&mut simulation, &bob, &backup);
        for message in messages {
            assert_failed(&mut simulation, message, FailureReason::OutcomeUnknown, true);
        }
        assert_eq!(list_handled_payloads(&simulation, 1), ["first"]);
    }
}

#[test]
fn open_claim_is_offered_only_to_its_consumer_and_only_until_it_is_settled() {
    let (mut simulation, bob, backup, mut consumer, received) = start_with_offered_claim();
    let mut other = PollRequest { cursor: consumer.cursor.clone(), ..create_consumer("other", 1) };
    for _ in 0..2 {
        restore_node(&mut simulation, &bob, &backup);
        simulation.run_for(SETTLE_TIME / 4);
        assert_eq!(poll_payloads(&mut simulation, &mut other), "");
        assert_eq!(poll_payloads(&mut simulation, &mut consumer), "offered");
    }
    settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &received);

    restore_node(&mut simulation, &bob, &backup);

    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "");
}

#[test]
fn settlement_before_the_first_poll_ends_an_imported_claim() {
    for (settlement, expected) in [
        (Settlement::Acknowledge, SettleStatus::Confirmed),
        (Settlement::Reject, SettleStatus::NotClaimed),
    ] {
        let (mut simulation, bob, backup, mut consumer, received) = start_with_offered_claim();
        restore_node(&mut simulation, &bob, &backup);
        assert_eq!(settle_message(&mut simulation, &consumer, settlement, &received), expected);
        assert_eq!(poll_payloads(&mut simulation, &mut consumer), "");
        let is_delivered = list_dead_letters(&mut simulation, 1).is_empty();
        assert_eq!(is_delivered, expected == SettleStatus::Confirmed);

        restore_node(&mut simulation, &bob, &backup);
        assert_eq!(poll_payloads(&mut simulation, &mut consumer), "");
    }
}

#[test]
fn claim_that_was_settled_during_a_failover_is_not_resumed() {
    let (mut simulation, bob, backup, mut consumer, received) = start_with_offered_claim();
    simulation.isolate_host(BOB_HUB);
    assert!((0..30).any(|_| {
        settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &received)
            == SettleStatus::Confirmed
    }));
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.heal_partitions();
    simulation.run_for(Duration::from_mins(3));

    restore_node(&mut simulation, &bob, &backup);

    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "");
}

#[test]
fn agent_in_conflict_confirms_no_settlement() {
    let (mut simulation, bob, backup, consumer, received) = start_with_offered_claim();
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    let latest_disk = simulation.take_backup(BOB_NODE);
    let clone = simulation.clone_node(1, &latest_disk, true);
    simulation.start_host(Host::Node(clone));
    simulation.wait_for_state(&bob.on_node(clone), AgentState::Attached);
    simulation.restore_host(BOB_NODE, &backup);
    simulation.wait_for_state(&bob, AgentState::Conflict);

    let status = settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &received);

    assert_eq!(status, SettleStatus::Unconfirmed);
}

#[test]
#[should_panic(expected = "bug 7.13: a message that no handler saw fails")]
fn unoffered_claims_survive_a_restore_and_a_restart_of_the_primary() {
    let (mut simulation, bob, backup, messages) = start_with_unoffered_claims();
    simulation.restart_host(BOB_HUB, StopKind::Kill);
    restore_node(&mut simulation, &bob, &backup);
    let failure = simulation.wait_for_outcome(messages[0]).failure;
    assert!(failure.is_none(), "bug 7.13: a message that no handler saw fails");
}
